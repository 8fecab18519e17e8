package localcluster

import (
	"errors"
	"time"
)

func sleepExactly(d time.Duration) { time.Sleep(d) }

// LosePackets needs Linux.
func (n *Node) LosePackets(float64) error { return errors.ErrUnsupported }
