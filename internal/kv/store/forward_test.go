package store

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestAForwardIsValidatedAsANodesRequest(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	step := wire.Step{Op: wire.Put, Key: []byte("k"), Options: wire.Options{TTL: time.Hour}, Anchor: wire.Anchor(strings.Repeat("a", wire.AnchorBytes))}
	anchored := (&wire.Transaction{Steps: []wire.Step{step}}).Request()
	anchored.Options.Flags = wire.PastGate
	if anchored.CheckSizes() == nil {
		t.Error("a client may send an anchor")
	}
	for want, req := range map[wire.Code]wire.Request{wire.OK: anchored, wire.Invalid: {Op: wire.Put, Value: make([]byte, wire.MaxValueBytes+1)}} {
		req.Stamp, l.answer = time.Second, nil
		sent := w.next(req)
		w.forwards.serve(2, &wire.Forward{Boot: 1, Token: uint64(w.session), LeaderBoot: 1, Request: sent})
		l.run(w.Store, 100*time.Millisecond)
		if l.answer == nil || l.answer.Code != want {
			t.Errorf("got %+v, want the code %v", l.answer, want)
		}
	}
}
