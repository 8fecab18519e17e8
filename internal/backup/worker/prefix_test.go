package worker

import (
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestAPageGoesWithItsHeadAndNoMessageIsRestored(t *testing.T) {
	page := wire.PageKey([]byte("k"), 5, 9)
	if p := (&Selection{Prefix: "k", Into: "to", Copy: 3}).putOf(archive.Record{Key: page}); string(p.req.Key) != string(wire.PageKey([]byte("to"), 5^3, 9)) {
		t.Errorf("the page goes to %q", p.req.Key)
	}
	for _, key := range [][]byte{page, wire.MessageKey(1, 1)} {
		if p := (&Selection{Prefix: api.Key(key[:2]), Into: "to"}).putOf(archive.Record{Key: key}); p != nil {
			t.Errorf("%q goes to %q", key, p.req.Key)
		}
	}
}
