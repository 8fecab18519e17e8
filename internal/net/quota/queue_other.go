//go:build !linux

package quota

import "net"

func queueOf(net.Listener) (queued, most int) { return 0, 0 }

func hungUp(net.Conn) bool { return false }
