package load

import "time"

func preparePacing() {}

func nap(d time.Duration) { time.Sleep(d) }
