package worker

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A pausingNode has one key, and is paused after each of its first reads.
type pausingNode struct {
	Node
	deadline clock.Time
	pauses   int
}

func (n *pausingNode) Locate([]byte) (ranges.Route, bool) {
	return ranges.Route{Desc: &ranges.Descriptor{}}, true
}

func (n *pausingNode) Read(context.Context, *wire.Request) (wire.Response, error) {
	page := wire.Response{Pairs: []wire.Pair{{Key: []byte("k")}}, Value: codec.AppendInt(nil, n.deadline.Sub(clock.Now()).Milliseconds())}
	if n.pauses > 0 {
		n.pauses--
		time.Sleep(3 * time.Second)
	}
	return page, nil
}

func TestAPageIsReadAgainAfterAPause(t *testing.T) {
	for pauses, want := range map[int]time.Duration{0: time.Hour, 2: time.Hour, 1000: time.Hour + 3*time.Second} {
		bubble.Test(t, func(t *testing.T) {
			var content bytes.Buffer
			now := clock.Now()
			e := exporter{
				Config: Config{Node: &pausingNode{deadline: now.Add(time.Hour), pauses: pauses}}, out: archive.NewPartWriter("backup", &content),
				pacer: pacer{wait: func(context.Context) error { return nil }}, began: now, dated: now,
			}
			if rest, err := e.export(t.Context(), archive.Span{}); rest != nil || err != nil {
				t.Fatal(rest, err)
			}
			var got time.Duration
			part := e.out.Finish()
			if err := part.Read(content.Bytes(), func(r archive.Record) error { got += r.TTL; return nil }); err != nil || got != want {
				t.Errorf("after %d pauses the key has %v, and not %v: %v", pauses, got, want, err)
			}
		})
	}
}
