package wire

// The answer to a Commit that writes cannot be had again if it is long, so no port may have to drop it. Its length is known
// only once the home has weighed it. If the Commit has too little room by then, the home refuses it with NeedsRoom, and has locked nothing.
// The Redis port sets that much aside, and says so in the Delta of its next attempt. The port that takes that attempt does the same.

// NeedsRoom returns that refusal. It is only for a Commit with PastGate.
func NeedsRoom(bytes int64) Response {
	return Response{Code: Locked, Number: bytes, Detail: "the transaction's long reply has no room"}
}

// RoomNeeded is the inverse of NeedsRoom. It is zero for any other response.
func (p *Response) RoomNeeded() int64 {
	if p.Code != Locked {
		return 0
	}
	return max(p.Number, 0)
}

// AnswerRoom returns the bytes that a port must set aside before it serves q, if that is a Commit.
func (q *Request) AnswerRoom() int64 {
	if q.Op != Commit || !q.Options.Has(PastGate) {
		return 0
	}
	return min(max(q.Delta, 0), MaxOutcomeBytes+MaxTransactionItems*OutcomeHeadBytes)
}
