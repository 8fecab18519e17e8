package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// A plannerless cluster has no status to give. Its one range is being moved.
type plannerless struct {
	api.Cluster
	split func() error
}

func (plannerless) Status(context.Context) (api.Status, error) {
	return api.Status{}, errors.New("the command waited for the planner")
}

func (plannerless) Ranges(context.Context, api.RangeQuery) ([]api.Range, error) {
	return []api.Range{{ID: 12, Replicas: make([]api.Replica, ranges.Copies+1)}}, nil
}

func (c plannerless) Split(context.Context, []api.Key) (api.SplitResult, error) {
	return api.SplitResult{Created: 1}, c.split()
}

func TestASplitWaitsForItsNodeButNotForThePlanner(t *testing.T) {
	answers := []error{api.Errorf(api.Unavailable, "this node is still starting"), nil}
	c := plannerless{split: func() (err error) {
		err, answers = answers[0], answers[1:]
		return err
	}}
	if result, err := split(t.Context(), c, []api.Key{"m"}, func(string) {}); err != nil || result.Created != 1 {
		t.Errorf("got %+v, %v", result, err)
	}
}

func TestASplitSaysWhichMoveItWaitsFor(t *testing.T) {
	notes := make(chan string)
	c := plannerless{split: func() error {
		if note := <-notes; !strings.Contains(note, "drover moves cancel 12") {
			t.Errorf("the note is %q", note)
		}
		return nil
	}}
	if _, err := split(t.Context(), c, []api.Key{"m"}, func(note string) { notes <- note }); err != nil {
		t.Error(err)
	}
}
