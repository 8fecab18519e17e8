package job

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestDivideCoversEveryKeyWhateverTheListSays(t *testing.T) {
	for want, list := range map[string][]api.Range{
		`["", max) n0`:                {},
		`["", "m") n1; ["m", max) n2`: {{End: "m", Leader: 1}, {Start: "m", Leader: 2}},
		// The first range is not known, and half of a split has not been reported.
		`["", "c") n0; ["c", "t") n1; ["t", max) n2`: {{Start: "c", End: "f", Leader: 1}, {Start: "t", End: "x", Leader: 2}},
		// A range that has split is listed with its old span.
		`["", "k") n3; ["k", max) n1`: {{Leader: 3}, {Start: "k", Leader: 1}},
	} {
		var got []string
		for _, task := range divide(list) {
			got = append(got, fmt.Sprint(task.item, " ", task.node))
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
