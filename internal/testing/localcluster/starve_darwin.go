package localcluster

import (
	"errors"
	"time"
)

func sleepExactly(d time.Duration) { time.Sleep(d) }

// LosePackets needs Linux.
func (n *Node) LosePackets(float64) error { return errors.ErrUnsupported }

// Ration needs Linux.
func (c *Cluster) Ration(func(*Node, time.Duration) float64) (end func(), _ error) {
	return nil, errors.ErrUnsupported
}
