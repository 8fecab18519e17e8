//go:build !linux

package rawio

import "time"

// PeerClosed is known only on Linux.
func (c *Conn) PeerClosed() bool { return false }

// Unanswered is known only on Linux.
func (c *Conn) Unanswered() time.Duration { return 0 }
