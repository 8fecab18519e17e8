package together

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestAKeyThatIsNamedManyTimesIsLockedOnce(t *testing.T) {
	steps := slices.Repeat([]wire.Step{{Op: wire.Get, Key: make([]byte, wire.MaxKeyBytes)}, {Op: wire.Get, Key: []byte("absent")}}, 1000)
	for valueBytes, want := range map[int]int{1: len(steps), wire.MaxValueBytes: 0} {
		read := &Read{Steps: steps, Start: func(req wire.Request, done func(wire.Response, error)) {
			if req.Op == wire.Get {
				done(wire.Response{}, nil) // Without a version, it seems to be changing.
				return
			}
			found := wire.AppendOutcome(nil, 0, wire.Outcome{Value: make([]byte, valueBytes)})
			done(wire.Response{Value: wire.AppendOutcome(found, 1, wire.Outcome{Code: wire.No})}, req.CheckSizes())
		}}
		var got []wire.Outcome
		var resp wire.Response
		var err error
		read.Done = func(o []wire.Outcome, r wire.Response, e error) { got, resp, err = o, r, e }
		read.Begin()
		if err != nil || len(got) != want || want == 0 && resp.Detail != wire.ReadsTooMuch().Detail {
			t.Fatalf("values of %d bytes give %d outcomes, %q and %v, want %d", valueBytes, len(got), resp.Detail, err, want)
		}
		for i, o := range got {
			if (len(o.Value) == valueBytes) != (i%2 == 0) {
				t.Fatalf("outcome %d is %v", i, o)
			}
		}
	}
}
