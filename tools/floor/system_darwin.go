package main

import (
	"os"
	"time"
)

func nap() { time.Sleep(50 * time.Microsecond) }

func syncData(file *os.File) error { return file.Sync() }
