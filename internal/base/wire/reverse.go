package wire

import "bytes"

// ScanBack returns the Scan for the last page of the keys from start up to but not including end. An empty end is no bound.
// The Resume of its response is the end for the page before that.
//
// Its Key is the greatest that the span could hold, so it is routed, and waits for a lock, as any other request.
func ScanBack(start, end []byte) Request {
	var last []byte
	switch n := len(end); {
	case n > MaxKeyBytes:
		last = end[:MaxKeyBytes]
	case n > 0 && end[n-1] == 0:
		last = end[:n-1]
	default:
		last = bytes.Repeat([]byte{0xff}, MaxKeyBytes)
		copy(last, end)
		if n > 0 {
			last[n-1]--
		}
	}
	return Request{Op: Scan, Key: last, End: start, Options: Options{Flags: Reverse}}
}
