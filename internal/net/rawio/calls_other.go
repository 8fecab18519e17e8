//go:build !linux || race

package rawio

import "syscall"

// Only Linux has stable raw calls, and the race detector must be told of I/O.

func read(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
