package together

import (
	"github.com/drover-kv/drover/internal/base/wire"
)

// deletedAtOnce is how many keys one transaction of DeleteRange has.
const deletedAtOnce = 2000

// DeleteRange deletes the keys from start up to but not including end, a page of a scan at a time, and returns how many it has deleted.
// So it removes every key that exists throughout, but not at one instant. do makes a request, and returns an error unless the answer is OK.
func DeleteRange(start, end []byte, do func(wire.Request) (wire.Response, error)) (deleted int64, _ error) {
	for len(end) == 0 || string(start) < string(end) {
		page, err := do(wire.Request{Op: wire.Scan, Key: start, End: end, Limit: deletedAtOnce, Options: wire.Options{Flags: wire.KeysOnly}})
		if err == nil && len(page.Pairs) > 0 {
			var n int64
			n, err = deleteAll(page.Pairs, do)
			deleted += n
		}
		if err != nil || len(page.Resume) == 0 {
			return deleted, err
		}
		start = page.Resume
	}
	return deleted, nil
}

func deleteAll(pairs []wire.Pair, do func(wire.Request) (wire.Response, error)) (deleted int64, _ error) {
	var t wire.Transaction
	for _, pair := range pairs {
		t.Steps = append(t.Steps, wire.Step{Op: wire.DeleteIfPresent, Key: pair.Key})
	}
	resp, err := do(t.Request())
	if err != nil {
		return 0, err
	}
	outcomes, err := wire.ReadOutcomes(resp.Value, len(pairs))
	for _, o := range outcomes {
		if o.Code == wire.OK {
			deleted++
		}
	}
	return deleted, err
}
