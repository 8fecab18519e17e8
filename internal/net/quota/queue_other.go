//go:build !linux

package quota

import "net"

func queueOf(net.Listener) (queued, most int) { return 0, 0 }
