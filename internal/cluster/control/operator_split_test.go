package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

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
			a.rangeMap.Merge(ranges.Route{Desc: part})
		}
		return splitOutcome{lastFailure: replica.ErrNotLeader.Error()}, err
	})
	if result, err := NewOperator(a).Split(t.Context(), []api.Key{"m", "t"}); err != nil || result.Created != 2 {
		t.Errorf("created %d: %v", result.Created, err)
	}
}

func TestEachStageOfASplitRefinesTheLastIntoEqualParts(t *testing.T) {
	var keys []string
	for i := 1; i < 90_000; i++ {
		keys = append(keys, fmt.Sprintf("%05d", i))
	}
	coarse, fine := dividers(keys, stages(500)[0]), dividers(keys, stages(500)[1])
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
