package ranges

import (
	"reflect"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
)

func begin(t *testing.T, d *Descriptor, from, to NodeID) *Descriptor {
	t.Helper()
	next, err := d.BeginMove(from, to, Balance)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestMoveFollowsFromTheDescriptorAlone(t *testing.T) {
	d := begin(t, InitialDescriptor(2, 1, 2, 3), 3, 4)
	for _, want := range []string{
		`r2 ["", max) gen=3 (n1/1 n2/2 n3/3:outgoing n4/4:incoming)`,
		`r2 ["", max) gen=4 (n1/1 n2/2 n3/3:learner n4/4)`,
		`r2 ["", max) gen=5 (n1/1 n2/2 n4/4)`,
	} {
		d = d.After(d.NextStep())
		if d.String() != want || d.Validate() != nil {
			t.Fatalf("got %v (%v), want %s", d, d.Validate(), want)
		}
	}
	if d.NextStep() != NoStep || !d.Removed(3) || d.Removed(5) {
		t.Fatalf("%v has not finished with replica 3 alone", d)
	}
}

func TestAbandonedIDIsSpent(t *testing.T) {
	d := begin(t, begin(t, InitialDescriptor(2, 1, 2, 3), 3, 4).After(Abandon), 3, 4)
	if r, _ := d.On(4); r.ID != 5 || !d.Removed(4) {
		t.Fatalf("%v reuses an ID", d)
	}
}

func TestJointNeedsBothMajorities(t *testing.T) {
	d := begin(t, InitialDescriptor(2, 1, 2, 3), 3, 4).After(EnterJoint)
	for _, c := range []struct {
		nodes []NodeID
		want  bool
	}{{[]NodeID{1, 2}, true}, {[]NodeID{1, 3}, false}, {[]NodeID{1, 4}, false}, {[]NodeID{1, 3, 4}, true}} {
		if got := d.Quorum(func(r Replica) bool { return slices.Contains(c.nodes, r.Node) }); got != c.want {
			t.Errorf("quorum of %v = %v", c.nodes, got)
		}
	}
}

func TestSplitRefusesBadKeysAndMovingRanges(t *testing.T) {
	d := InitialDescriptor(2, 1, 2, 3)
	for _, keys := range [][]string{{""}, {"b", "a"}, {"a", "a"}} {
		if _, err := d.Split(keys, 10); err == nil {
			t.Errorf("split at %q", keys)
		}
	}
	if _, err := begin(t, d, 3, 4).Split([]string{"a"}, 10); err == nil {
		t.Error("split in mid-move")
	}
}

func FuzzRoute(f *testing.F) {
	f.Add(Route{Desc: InitialDescriptor(2, 1, 2, 3), Leader: 1, Term: 7}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := codec.NewReader(b)
		if route := ReadRoute(r); r.Close() == nil {
			if again := ReadRoute(codec.NewReader(route.Append(nil))); !reflect.DeepEqual(route, again) {
				t.Fatalf("%v became %v", route, again)
			}
		}
	})
}
