package salvage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

func pairsIn(a *salvage.Archive, space engine.Space, span ranges.Span) (pairs [][2]string, err error) {
	err = a.Scan(space, span, func(key, value []byte) bool {
		pairs = append(pairs, [2]string{string(key), string(value)})
		return true
	})
	return pairs, err
}

// Whatever an archive does not call unreadable must read, and read as it was written. An older
// version of a key must never show through a bad block.
func TestAnArchiveGivesWhatIsSoundAndNothingElse(t *testing.T) {
	var sites []*Site
	for _, valueBytes := range []int{InlineBytes, SeparateBytes} {
		sites = append(sites, NewSite(t, valueBytes, nil), NewSite(t, valueBytes, Compacted), NewSite(t, valueBytes, Layered), NewSite(t, valueBytes, Layered))
	}
	partly := 0
	for seed := range *salvageSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, rng := sites[seed%len(sites)].Fork(), rand.New(rand.NewPCG(uint64(seed), 1))
			s.T = t
			sound, err := salvage.OpenArchive(SiteDir, s.Fork().Options())
			Must(t, err)
			defer sound.Close()
			want, err := sound.Load()
			Must(t, err)
			for range 1 + rng.IntN(3)*rng.IntN(2) {
				harm(s, rng)
			}
			damaged, err := salvage.OpenArchive(SiteDir, s.Options())
			Must(t, err)
			defer damaged.Close()
			got, err := damaged.Load()
			if err != nil && !errors.Is(err, salvage.ErrAllLost) {
				t.Fatal(err)
			}
			for home, records := range got {
				if err == nil && !reflect.DeepEqual(records, want[home]) {
					t.Fatalf("%v has the records %q", home, records)
				}
				if err == nil && compareReadable(t, sound, damaged, home) {
					partly++
				}
			}
		})
	}
	t.Log(partly, "replicas could be read in part")
	if partly == 0 {
		t.Error("no damage left a part of a replica")
	}
}

// compareReadable reports whether some of a replica's keys can be read, and some cannot.
func compareReadable(t *testing.T, sound, damaged *salvage.Archive, home engine.Home) (partly bool) {
	span := SiteSpan(int(home.Range))
	unreadable, err := damaged.Unreadable(home.Space, span)
	Must(t, err)
	for _, part := range unreadable.Complement().Within(span) {
		want, err := pairsIn(sound, home.Space, part)
		Must(t, err)
		if got, err := pairsIn(damaged, home.Space, part); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%v, outside %v, has %d pairs for %d: %v", part, unreadable, len(got), len(want), err)
		}
		for _, pair := range want {
			if value, _, err := damaged.Get(home.Space, []byte(pair[0]), nil); err != nil || string(value) != pair[1] {
				t.Fatalf("%q, outside %v, reads as %.30q: %v", pair[0], unreadable, value, err)
			}
		}
		partly = partly || len(want) > 0 && len(unreadable) > 0
	}
	return partly
}

// Pebble searches a bad block for a flipped bit at each read, which takes milliseconds.
func TestABadBlockOfValuesIsNotReadForEachOfThem(t *testing.T) {
	s := NewSite(t, SeparateBytes, Compacted)
	path, at := s.Find(SiteValue(7, 0, 0))
	s.Flip(path, at)
	var reads atomic.Int32
	s.Hook = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == path {
			reads.Add(1)
		}
		return nil
	}
	archive, err := salvage.OpenArchive(SiteDir, s.Options())
	Must(t, err)
	defer archive.Close()
	first, err := archive.Unreadable(1, Everything)
	Must(t, err)
	Expect(t, "unreadable spans", len(first), 1)
	reads.Store(0)
	again, err := archive.Unreadable(1, first[0])
	Must(t, err)
	Expect(t, "the same", fmt.Sprint(again), fmt.Sprint(first))
	Expect(t, "reads of a block that is known to be bad", reads.Load(), 0)
}
