//go:build !linux

package rawio

// writePiece is write: only Linux can be told where a packet ends.
func writePiece(fd uintptr, b []byte) (int, error) { return write(fd, b) }
