package program

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Each rename takes a millisecond. Half of the clocks gain all that they may, and the first node is soon gone.
func TestAKeyThatIsRenamedThroughManyNodesEndsOnTime(t *testing.T) {
	const life, rename = 100 * time.Second, time.Millisecond
	for _, nodes := range []int{1, 2, 3, 20, 1000} {
		random := rand.New(rand.NewPCG(1, 2))
		all := make([]anchors, 1+nodes)
		var now time.Duration
		var anchor wire.Anchor
		for deadline := life; now < deadline && now < 2*life; {
			id := 0
			if now > life/10 {
				id = 1 + random.IntN(nodes)
			}
			local := clock.Time(time.Duration(id)*time.Hour + now + time.Duration(id%2)*(now/2000))
			var ttl time.Duration
			all[id].id = uint64(id)
			ttl, anchor = all[id].carry(deadline-now, anchor, local, 0)
			now += rename
			deadline = now + ttl
		}
		t.Logf("through %d nodes it is %v late", nodes, now-life)
		if now < life || now > life+life/1000+time.Second/4 {
			t.Errorf("through %d nodes, a key with %v to live has lasted for %v", nodes, life, now)
		}
	}
}

// renameUntilGone renames a key every millisecond, through the node that next returns, and requires it to end on time.
func renameUntilGone(t *testing.T, next func() *anchors) {
	const life, rename = 100 * time.Second, time.Millisecond
	var now, ttl time.Duration
	var anchor wire.Anchor
	for deadline, node := life, new(anchors); now < deadline && now < 2*life; node = next() {
		ttl, anchor = node.carry(deadline-now, anchor, clock.Time(time.Duration(node.id)*time.Hour+now), 0)
		now += rename
		deadline = now + ttl
	}
	t.Logf("it is %v late", now-life)
	if now < life || now > life+life/1000+time.Second {
		t.Errorf("a key with %v to live has lasted for %v", life, now)
	}
}

func TestRenamesAddNothingUpOnNodesThatForgetTheKey(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 20} {
		random, all := rand.New(rand.NewPCG(1, 2)), make([]anchors, nodes)
		for i := range all {
			all[i].id = uint64(1 + i)
			for other := range 2*keptAnchors + 1 {
				_, a := new(anchors).carry(time.Hour, "", clock.Time(other), 0)
				all[i].carry(time.Hour, a, 1, 0)
			}
		}
		renameUntilGone(t, func() *anchors {
			node := &all[random.IntN(nodes)]
			clear(node.recent) // As if it had renamed as many again.
			clear(node.older)
			return node
		})
	}
}

// No clock spans two of these renames, so nobody can take back the time that they take.
func TestRenamesByStrangersAddOnlyTheirOwnTime(t *testing.T) {
	const life, rename, renames = 100 * time.Second, 5 * time.Millisecond, 1000
	var now, ttl time.Duration
	var anchor wire.Anchor
	deadline := life
	for id := range uint64(renames) {
		ttl, anchor = (&anchors{id: 1 + id}).carry(deadline-now, anchor, clock.Time(time.Duration(id)*time.Hour+now), 0)
		now += rename
		deadline = now + ttl
	}
	if deadline < life || deadline > life+renames*rename {
		t.Errorf("after %d renames of %v, a key with %v to live lasts for %v", renames, rename, life, deadline)
	}
}

func TestAClientCannotUseAnchors(t *testing.T) {
	tests := []wire.Condition{{Test: wire.HasAnchor}}
	sets := []wire.Step{{Op: wire.Put, Options: wire.Options{TTL: time.Hour}, Anchor: wire.Anchor(make([]byte, wire.AnchorBytes))}}
	for _, c := range []wire.Transaction{{Conditions: tests}, {Steps: sets}} {
		if c.Check() != nil || new(c.Request()).CheckSizes() == nil {
			t.Errorf("%+v should be for nodes only", c)
		}
	}
	if _, err := decode((&Program{Conditions: tests}).Request().Value); err == nil {
		t.Error("a program may test an anchor")
	}
}
