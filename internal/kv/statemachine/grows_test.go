package statemachine

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestAnExpireThatDeletesNeedsNoRoom(t *testing.T) {
	for ttl, want := range map[time.Duration]bool{-1: false, 0: true, time.Second: true} {
		if got := Grows(&wire.Request{Op: wire.Expire, Key: []byte("k"), Options: wire.Options{TTL: ttl}}); got != want {
			t.Errorf("with a time to live of %v, Grows is %v", ttl, got)
		}
	}
}
