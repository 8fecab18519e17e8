package engine

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// The tables overlap and have indexes of two levels, so a block that was wrongly skipped would
// lose a key, or bring back an old value or a deleted one. Some keys differ only beyond maxBoundBytes.
func TestBlockBoundsHideNoKey(t *testing.T) {
	boundsHideNoKey(t, 1, 1000)
	boundsHideNoKey(t, 4, 400)
}

// Keys of several parts differ at several places, which may be far apart.
func boundsHideNoKey(t *testing.T, parts, scans int) {
	rng := rand.New(rand.NewPCG(1, 1))
	randomKey := func() []byte {
		key := appendDataKey(nil, 1, "")
		for range parts {
			key = append(key, strings.Repeat("b", rng.IntN(3)*(maxBoundBytes/2-5))...)
			for range rng.IntN(8/parts + 1) {
				key = append(key, "\x00bc\xff"[rng.IntN(4)])
			}
		}
		return key
	}
	o := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatValueSeparation, DisableAutomaticCompactions: true}
	o.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{new(spreader).newBoundsCollector, newLongBoundsCollector}
	o.Levels[0].BlockSize, o.Levels[0].IndexBlockSize = 256, 2<<10
	p, err := pebble.Open("", o)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	for round := range 4 {
		for range 2000 >> round {
			if rng.IntN(4) == 0 {
				_ = p.Delete(randomKey(), nil)
			} else {
				_ = p.Set(randomKey(), []byte{byte(round)}, nil)
			}
		}
		if err := p.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	pairs := func(opts *pebble.IterOptions) (found []string) {
		it, err := p.NewIter(opts)
		if err != nil {
			t.Fatal(err)
		}
		for it.First(); it.Valid(); it.Next() {
			found = append(found, string(it.Key())+string(it.Value()))
		}
		if err := it.Close(); err != nil {
			t.Fatal(err)
		}
		return found
	}
	for range scans {
		a, b := string(randomKey()), string(randomKey())
		keys := interval.Of(min(a, b), max(a, b)+"\x00"[:rng.IntN(2)])
		want := pairs(&pebble.IterOptions{LowerBound: []byte(keys.Start), UpperBound: []byte(keys.End)})
		if got := pairs(iterOptions(keys)); !slices.Equal(got, want) {
			t.Fatalf("%q: the %d pairs that were found are not the %d that it has", keys, len(got), len(want))
		}
	}
}
