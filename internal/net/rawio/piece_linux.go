package rawio

import "golang.org/x/sys/unix"

// writePiece is write, but TCP adds no later bytes to the packet, not even when it sends it again.
func writePiece(fd uintptr, b []byte) (int, error) {
	return unix.SendmsgN(int(fd), b, nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
}
