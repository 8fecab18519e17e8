package raftlog

import "testing"

func TestALargeBufferIsKeptOnlyDuringABurst(t *testing.T) {
	l := &Log{opts: Options{CacheBytes: 32 << 20}}
	kept := func(size, room int) bool {
		l.idle = frame{}
		l.reuse(frame{bytes: make([]byte, size, room)})
		return cap(l.idle.bytes) > 0
	}
	if !kept(6<<20, 8<<20) || !kept(100, 8<<20) {
		t.Error("a burst must grow its buffer anew for each frame")
	}
	if kept(20<<20, 20<<20) {
		t.Error("a buffer that is too large for the node was kept")
	}
	for range burstFrames {
		kept(100, 100)
	}
	if kept(100, 8<<20) {
		t.Error("a large buffer has outlasted its burst")
	}
}
