package control

import "github.com/drover-kv/drover/internal/cluster/rpc"

// onRepeat says what keeps each call harmless if it is made twice. TestEveryCallSaysWhatARepeatDoes checks that none is missing.
var onRepeat = map[string]rpc.Repeat{
	string(callChecksum): rpc.AnswerKept, // A second entry with one nonce would have the replicas hashed at two indexes.
	string(callExecute):  rpc.AnswerKept, // An operation that has begun is refused.
	string(callHistory):  rpc.AnswerKept, // It empties the history.
	string(callTrust):    rpc.AnswerKept, // The node is no longer in doubt.

	// These may run for longer than an answer is kept.
	string(callBootstrap): rpc.NeverRepeated,
	string(callKeep):      rpc.NeverRepeated,
	string(callSplit):     rpc.NeverRepeated,

	string(callReport): rpc.Idempotent, // See report.Numbers.

	// These set a state, and succeed if it holds already.
	string(callAnnounce):   rpc.Idempotent,
	string(callCheckFiles): rpc.Idempotent,
	string(callClaimTurn):  rpc.Idempotent,
	string(callDrain):      rpc.Idempotent,
	string(callHello):      rpc.Idempotent,
	string(callGrant):      rpc.Idempotent,
	string(callHold):       rpc.Idempotent,
	string(callJoin):       rpc.Idempotent,
	string(callMark):       rpc.Idempotent,
	string(callPause):      rpc.Idempotent,
	string(callRaise):      rpc.Idempotent,
	string(callRecover):    rpc.Idempotent,
	string(callRecovered):  rpc.Idempotent,
	string(callRelayJoin):  rpc.Idempotent,
	string(callSet):        rpc.Idempotent,

	// A repeat of these is overtaken by the first, and the operator's client begins again.
	string(conditional(callDrain)): rpc.Idempotent,
	string(conditional(callGrant)): rpc.Idempotent,
	string(conditional(callPause)): rpc.Idempotent,
	string(conditional(callSet)):   rpc.Idempotent,

	// These only read.
	string(callConfirm):       rpc.Idempotent,
	string(callCountKeys):     rpc.Idempotent,
	string(callCursor):        rpc.Idempotent,
	string(callDescribe):      rpc.Idempotent,
	string(callDialAt):        rpc.Idempotent,
	string(callEvents):        rpc.Idempotent,
	string(callGaps):          rpc.Idempotent,
	string(callGossip):        rpc.Idempotent,
	string(callHeat):          rpc.Idempotent,
	string(callHelloAt):       rpc.Idempotent,
	string(callLacking):       rpc.Idempotent,
	string(callLocate):        rpc.Idempotent,
	string(callMoves):         rpc.Idempotent,
	string(callNews):          rpc.Idempotent,
	string(callRanges):        rpc.Idempotent,
	string(callRevoked):       rpc.Idempotent,
	string(callSettings):      rpc.Idempotent,
	string(callStatus):        rpc.Idempotent,
	string(callSubscriptions): rpc.Idempotent,
	string(callTimeline):      rpc.Idempotent,
	string(callTop):           rpc.Idempotent,
	string(callWaiting):       rpc.Idempotent,
}
