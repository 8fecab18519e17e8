package main

import (
	"os"
	"syscall"
)

// nap is a short sleep. time.Sleep would round it up to 1 ms.
func nap() { syscall.Nanosleep(&syscall.Timespec{Nsec: 50_000}, nil) }

func syncData(file *os.File) error { return syscall.Fdatasync(int(file.Fd())) }
