package worker

import (
	"bytes"
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

func TestAPageGoesWithItsHeadAndNoMessageIsRestored(t *testing.T) {
	page, leaf := wire.PageKey([]byte("k"), 5, 9), []byte("\x01\x00\x01\x00\x01e")
	if p := (&Selection{Prefix: "k", Into: "to", Copy: 3}).putOf(archive.Record{Key: page, Value: leaf}, false); string(p.req.Key) != string(wire.PageKey([]byte("to"), 5^3, 9)) {
		t.Errorf("the page goes to %q", p.req.Key)
	}
	for _, key := range [][]byte{page, wire.MessageKey(1, 1)} {
		if p := (&Selection{Prefix: api.Key(key[:2]), Into: "to"}).putOf(archive.Record{Key: key, Value: leaf}, false); p != nil {
			t.Errorf("%q goes to %q", key, p.req.Key)
		}
	}
}

func TestAPageThatWouldBeTooLongIsDropped(t *testing.T) {
	page := archive.Record{Key: wire.PageKey(bytes.Repeat([]byte("k"), tree.MaxNameBytes), 5, 9), Value: []byte("\x01\x00\x01\x00\x01e")}
	for into, fits := range map[api.Key]bool{"t": true, "to": false} {
		if p := (&Selection{Prefix: "k", Into: into}).putOf(page, false); (p != nil) != fits {
			t.Errorf("into %q it is written: %v", into, p != nil)
		}
	}
}
