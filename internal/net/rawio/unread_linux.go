package rawio

import "golang.org/x/sys/unix"

// fionread is the request for the number of bytes that wait to be read.
const fionread = unix.SIOCINQ
