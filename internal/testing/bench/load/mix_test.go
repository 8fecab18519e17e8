package load

import (
	"bytes"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestTheMixChecksEachOfItsKinds(t *testing.T) {
	for _, lost := range []string{"nothing", "bulk/large/", "bulk/scan/", "bulk/tail/"} {
		r := preloaded(t)
		m := NewMix(senderFunc(func(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
			if req.Op == wire.Put && bytes.HasPrefix(req.Key, []byte(lost)) && bytes.HasSuffix(req.Key, []byte("1")) {
				done(wire.Response{}, nil)
				return
			}
			r.Start(req, timeout, done)
		}), 1, rates)
		if err := m.Preload(t.Context(), quiet); err != nil {
			t.Fatal(err)
		}
		m.Start(1)
		time.Sleep(200 * time.Millisecond)
		result := m.Finish(t.Context(), quiet)
		if (result.Violations == 0) != (lost == "nothing") || (len(result.Problems) == 0) != (lost == "nothing") {
			t.Errorf("with writes of %s lost: %+v", lost, result.Problems)
		}
	}
}
