package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// The planner is one of the two nodes whose disks stop, so the status is made without a planner.
func TestTwoStalledDisksAreRefusedAndNamedWithoutAPlanner(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.run("put", "k", "before")
	c.wait("--even")
	planner := c.ByID(c.status().Planner)
	sound, stalled := c.others(planner)[0], c.others(planner)[1]
	db := c.dial(sound)
	defer c.stopDisk(planner)()
	defer c.stopDisk(stalled)()
	time.Sleep(12 * time.Second) // The status is allowed 10 s, and the planner gives up at about that time.

	t.Run("status", func(t *testing.T) {
		out, _ := sound.Run(testContext(t), "status")
		t.Logf("without a planner: %v", strings.Contains(out, "there is no planner"))
		for _, id := range []any{planner.ID(), stalled.ID()} {
			named := func(line string) bool {
				return strings.Contains(line, fmt.Sprint(id)) && strings.Contains(line, "disk stalled")
			}
			if !slices.ContainsFunc(strings.Split(out, "\n"), named) {
				t.Errorf("the status does not say that the disk of %v has stalled:\n%s", id, out)
			}
		}
		out, err := sound.Run(testContext(t), "ranges", "--unavailable", "--json")
		check(t, err)
		var listed []api.Range
		check(t, json.NewDecoder(strings.NewReader(out)).Decode(&listed))
		if !slices.ContainsFunc(listed, func(r api.Range) bool { return r.ID == ranges.FirstRange }) {
			t.Errorf("a range that cannot commit is not listed as unavailable:\n%s", out)
		}
	})
	t.Run("write", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(testContext(t), 8*time.Second)
		defer cancel()
		if err := db.Put(ctx, []byte("k"), []byte("refused")); !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("a write ended with %v", err)
		}
	})
}
