package chaos

import (
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A slot is a place for one node process: its ports and its directory.
type slot int

const (
	slots      = 7
	firstNodes = 5

	noSlot slot = -1
)

// A condition is what is being done to one slot.
type condition struct {
	id      ranges.NodeID // Zero until it has joined.
	member  bool          // The slot is in use, whether its process runs or not.
	running bool
	started bool // It runs, and has said that it is ready or has had time to.
	paused  bool
	stalled bool // Its disk.
	slow    bool // Its disk.
	starved bool // Of CPU.
	cutOff  bool // From all other nodes.
	spoiled bool // Its disk, and the cluster has not yet made up for it.
	leaving bool // It is being drained.

	rotten       bool // Its data, and it has not yet recovered.
	losesAppends bool // Those that it sends.
}

// sound reports whether the node can be expected to play its part. A slow disk
// is no excuse, and nor is a lack of CPU.
func (c condition) sound() bool {
	return c.id != 0 && c.started && !c.paused && !c.stalled && !c.spoiled && !c.rotten && !c.losesAppends
}

// A scene is all the faults in force, from one moment until the next scene.
type scene struct {
	from  time.Duration
	nodes [slots]condition
	cut   [slots][slots]bool // What the first sends, the second does not get.
	lossy bool
}

func (s *scene) drops(from, to slot) bool {
	return from != to && (s.cut[from][to] || s.nodes[from].cutOff || s.nodes[to].cutOff)
}

func (s *scene) linked(a, b slot) bool { return !s.drops(a, b) && !s.drops(b, a) }

func (s *scene) slotOf(id ranges.NodeID) slot {
	for i, c := range s.nodes {
		if c.id == id {
			return slot(i)
		}
	}
	return noSlot
}

// where returns the slots whose condition matches.
func (s *scene) where(match func(condition) bool) []slot {
	var found []slot
	for i, c := range s.nodes {
		if match(c) {
			found = append(found, slot(i))
		}
	}
	return found
}

// worstWith returns a scene with the faults of both s and other.
func (s scene) worstWith(other *scene) scene {
	for a := range slot(slots) {
		if c := other.nodes[a]; !c.sound() || c.id != s.nodes[a].id {
			s.nodes[a].started = false
		}
		s.nodes[a].leaving = s.nodes[a].leaving || other.nodes[a].leaving
		for b := range slot(slots) {
			s.cut[a][b] = s.cut[a][b] || other.drops(a, b)
		}
	}
	return s
}

// mustAnswer reports whether a majority of each of d's voter sets is sound and
// all linked with each other, and with the frontend unless that is noSlot.
func (s *scene) mustAnswer(d *ranges.Descriptor, frontend slot) bool {
	if frontend != noSlot && (!s.nodes[frontend].sound() || s.nodes[frontend].leaving) {
		return false
	}
	for chosen := range 1 << len(d.Replicas) {
		var clique []slot
		if frontend != noSlot {
			clique = append(clique, frontend)
		}
		agrees := map[ranges.ReplicaID]bool{}
		for i, r := range d.Replicas {
			if at := s.slotOf(r.Node); chosen>>i&1 == 1 && at != noSlot && s.nodes[at].sound() && s.linkedToAll(at, clique) {
				clique, agrees[r.ID] = append(clique, at), true
			}
		}
		if d.Quorum(func(r ranges.Replica) bool { return agrees[r.ID] }) {
			return true
		}
	}
	return false
}

func (s *scene) linkedToAll(a slot, others []slot) bool {
	for _, b := range others {
		if !s.linked(a, b) {
			return false
		}
	}
	return true
}

// mayAnswer reports whether any replica of d could hear from its majorities.
func (s *scene) mayAnswer(d *ranges.Descriptor) bool {
	return slices.ContainsFunc(d.Replicas, func(r ranges.Replica) bool { return s.mayLead(s.slotOf(r.Node), d) })
}

// mayLead reports whether the node in slot a could hear from d's majorities. A
// node that the scene does not know is taken to be awake.
func (s *scene) mayLead(a slot, d *ranges.Descriptor) bool {
	awake := func(at slot) bool { return at == noSlot || (s.nodes[at].running && !s.nodes[at].paused) }
	return awake(a) && d.Quorum(func(r ranges.Replica) bool {
		b := s.slotOf(r.Node)
		return awake(b) && (a == noSlot || b == noSlot || s.linked(a, b))
	})
}
