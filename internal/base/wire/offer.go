package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// No session keeps a program's long reply, which may be all that is left of what it has popped. So the leader first offers that to the port, in a
// refusal. The port's next attempt has the reply's receipt as its Delta, and only such an attempt commits. Its answer, and that
// of any retry, is OK with the receipt as its Number, and a Value that lacks the reply. This waits for version.OfferedReplies.

// ReceiptOf returns the receipt for a reply, which is negative.
func ReceiptOf(reply []byte) int64 {
	sum := sha256.Sum256(reply)
	return int64(binary.BigEndian.Uint64(sum[:]) | 1<<63)
}

// OfferReply returns that refusal.
func OfferReply(reply []byte, receipt int64) Response {
	return Response{Code: Locked, Number: receipt, Value: reply, Detail: "its long reply had yet to be taken"}
}

// OffersReply reports whether p is one.
func (p *Response) OffersReply() bool { return p.Code == Locked && p.Number < 0 }
