package wire

// A Shortage is why a node has no room for a request. It is the Detail of an answer with Overloaded.
type Shortage string

// The shortages, which read on after "because".
const (
	ShortForWrites       Shortage = "too many writes are waiting for a commit"
	ShortForLargeWrites  Shortage = "large writes take all the memory that they may"
	ShortForReads        Shortage = "too many reads are waiting for the disk"
	ShortForAnswers      Shortage = "too many answers are waiting to be read"
	ShortForOldValues    Shortage = "there is no room for the value that a write would return"
	ShortForSessions     Shortage = "the records of recent writes take all the memory that they may"
	ShortForRewrites     Shortage = "too many long values are waiting to be rewritten"
	ShortForTransactions Shortage = "unfinished transactions hold too much memory"
	StorageIsBehind      Shortage = "storage is behind with flushing"
	FollowersAreBehind   Shortage = "a range's followers are behind"
	ShortForDeletes      Shortage = "the disk is so full that deletes must take turns"
)

// ShortageLabels has a word for each Shortage, for metrics.
var ShortageLabels = map[Shortage]string{
	ShortForWrites: "writes", ShortForLargeWrites: "large_writes", ShortForReads: "reads", ShortForAnswers: "answers",
	ShortForOldValues: "old_values", ShortForSessions: "sessions", ShortForRewrites: "rewrites",
	ShortForTransactions: "transactions", StorageIsBehind: "storage", FollowersAreBehind: "followers", ShortForDeletes: "disk_reserve",
}

// Refusal returns the answer that gives s as its reason.
func (s Shortage) Refusal() Response { return Response{Code: Overloaded, Detail: string(s)} }
