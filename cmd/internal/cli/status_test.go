package cli

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// A witness of lost writes may have been drained while it was down.
func TestStatusShowsTheWarningOfARemovedNode(t *testing.T) {
	var page strings.Builder
	printStatus(&page, api.Status{Nodes: []api.Node{{ID: 7, State: api.Removed, Damage: api.Damage{Warning: "CONFIRMED WRITES MAY BE LOST"}}}})
	if !strings.Contains(page.String(), "Warning  n7: CONFIRMED WRITES MAY BE LOST") {
		t.Errorf("the status is\n%s", &page)
	}
}
