package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/reporter"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// A leader that is deposed with a split in its log cannot say whether it happened.
func TestASplitThatWasNotAcknowledgedIsCounted(t *testing.T) {
	a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	if err := a.SetIdentity(Identity{Cluster: 1, Node: 1, Token: 1}); err != nil {
		t.Fatal(err)
	}
	close(a.running)
	a.reporter.Failed(reporter.Draft{Began: 1}) // There is no planner to wait for.
	whole := ranges.InitialDescriptor(ranges.FirstRange, 1)
	a.rangeMap.Merge(ranges.Route{Desc: whole, Leader: 1, Term: 1})
	rpc.Handle(a.rpc, callSplit, func(context.Context, []rangeSplit) (splitOutcome, error) {
		parts, err := whole.Split([]string{"m", "t"}, whole.ID+1)
		for _, part := range parts {
			a.rangeMap.Merge(ranges.Route{Desc: part, Leader: 1, Term: 2})
		}
		return splitOutcome{lastFailure: replica.ErrNotLeader.Error()}, err
	})
	rpc.Handle(a.rpc, callKeep, func(context.Context, []boundary) ([]api.Key, error) { return []api.Key{"m", "t"}, nil })
	if result, err := NewOperator(a).Split(t.Context(), []api.Key{"m", "t"}); err != nil || result.Created != 2 {
		t.Errorf("created %d: %v", result.Created, err)
	}
}

func TestEachStageOfASplitRefinesTheLastIntoEqualParts(t *testing.T) {
	var keys []string
	for i := 1; i < 90_000; i++ {
		keys = append(keys, fmt.Sprintf("%05d", i))
	}
	coarse, fine := dividers(keys, stages(500, len(keys))[0]), dividers(keys, stages(500, len(keys))[1])
	for _, key := range coarse {
		if _, found := slices.BinarySearch(fine, key); !found {
			t.Errorf("%s would leave a sliver", key)
		}
	}
	last := -1
	for _, key := range fine {
		at, _ := slices.BinarySearch(keys, key)
		if size := at - last; size != 3 && size != 4 {
			t.Errorf("a part of %d ranges ends at %s", size, key)
		}
		last = at
	}
	if few := keys[:3]; !slices.Equal(dividers(few, 257), few) {
		t.Error("a few keys are not all used")
	}
}

func TestSplitsSlowDownForALeaderThatIsBehind(t *testing.T) {
	for perKey, want := range map[time.Duration]int{10 * time.Microsecond: keysPerCall, 10 * time.Millisecond: 50} {
		virtual.Test(t, func(t *testing.T) {
			a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
			a.rpc.Identify(1, 1)
			a.reporter.Failed(reporter.Draft{Began: 1}) // There is no planner to wait for.
			var sizes []int
			rpc.Handle(a.rpc, callSplit, func(_ context.Context, splits []rangeSplit) (splitOutcome, error) {
				sizes = append(sizes, len(splits))
				time.Sleep(perKey * time.Duration(len(splits)))
				return splitOutcome{created: len(splits)}, nil
			})
			s := splitter{agent: a}
			s.sendPaced(t.Context(), 1, slices.Repeat([]rangeSplit{{Keys: []api.Key{"k"}}}, 5000))
			if s.created != 5000 || slices.Max(sizes[1:]) != want {
				t.Errorf("at %v a key, %d ranges were made in calls of %v", perKey, s.created, sizes)
			}
		})
	}
}
