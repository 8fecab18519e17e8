package program

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A run that changes keys and has a long reply commits only once its port has that reply: see wire.OfferReply and journal/bugs/long-reply-is-lost-with-its-leader.md.
// It keeps its place in its queue meanwhile, or those who pop one list would spoil each other's offers.
// An attempt that brings the receipt later than that runs again, and commits if its reply is the same.

// A run waits so long for the receipt, and more for each MiB of its reply.
const receiptWait, receiptWaitPerMiB = 250 * time.Millisecond, 20 * time.Millisecond

// offers has the runs that wait for a receipt. It is safe for concurrent use.
type offers struct{ open sync.Map } // From an offer to a chan attempt.

type offer struct {
	id      wire.WriteID
	receipt int64
}

type attempt struct {
	req   *wire.Request
	reply func(wire.Response)
}

// resume reports whether a run has waited for this attempt, and will answer it.
func (o *offers) resume(a attempt) bool {
	waiting, found := o.open.LoadAndDelete(offer{a.req.ID, a.req.Delta})
	if found {
		waiting.(chan attempt) <- a
	}
	return found
}

// handOver reports whether j may commit. It may then have another attempt to answer. Otherwise its attempt has been refused.
func (o *offers) handOver(j *job) bool {
	if j.receipt == 0 || j.receipt == j.req.Delta {
		return true
	}
	key, next := offer{j.req.ID, j.receipt}, make(chan attempt, 1)
	_, twice := o.open.LoadOrStore(key, next)
	j.reply(wire.OfferReply(j.result, j.receipt))
	if twice {
		return false
	}
	select {
	case j.attempt = <-next:
		return true
	case <-time.After(receiptWait + time.Duration(len(j.result))*receiptWaitPerMiB>>20):
	}
	if o.open.CompareAndDelete(key, next) {
		return false
	}
	j.attempt = <-next
	return true
}

// logReceipt returns what stands in the log for an offered reply.
func logReceipt(receipt int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0}, uint64(receipt))
}

// receiptIn is the inverse of that. It is zero for anything else.
func receiptIn(logged []byte) int64 {
	if len(logged) != 9 || logged[0] != 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(logged[1:]))
}
