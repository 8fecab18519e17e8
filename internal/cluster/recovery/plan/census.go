package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// A Census is what the nodes that answer know of the cluster's stores.
type Census struct {
	Members *membership.List // The newest member list that any of them has.
	Named   []ranges.NodeID  // The stores that appear in their descriptors, whether or not the operator names them as lost.
	Answer  []ranges.NodeID  // The stores that any of them has reached.
	Retired []ranges.NodeID  // The stores that their own nodes have given up, perhaps unknown to Members.
	Bar     ranges.Bar       // The latest bar that any of them has.
}

// Classify returns the survivors, and the lost stores that the member list has not yet given up, both in
// order. The operator has named some stores as lost, each by its ID or by an address.
//
// Every store that could hold a voter must either answer or be named. One that is merely cut off
// would otherwise go on serving the keys that are rebuilt.
func Classify(c Census, named []api.NodeName) (survivors, lost []ranges.NodeID, err error) {
	for _, name := range named {
		ids, err := c.resolve(name)
		if err != nil {
			return nil, nil, err
		}
		lost = append(lost, ids...)
	}
	var alive, silent []ranges.NodeID
	for _, id := range c.stores() {
		gone := slices.Contains(lost, id) || slices.Contains(c.Retired, id) || c.Bar.Bars(id)
		switch answers := slices.Contains(c.Answer, id); {
		case answers && gone:
			alive = append(alive, id)
		case answers:
			survivors = append(survivors, id)
		case gone:
			lost = append(lost, id)
		case !c.givenUp(id):
			silent = append(silent, id)
		}
	}
	if len(alive) > 0 {
		return nil, nil, api.Errorf(api.Refused, "cannot give up %s, which still answers: stop each lost store for good first, "+
			"since two that are only cut off would go on serving", c.describe(alive))
	}
	if len(silent) > 0 {
		return nil, nil, api.Errorf(api.Refused, "there is no answer from %s: start each with its directory, which may be all that is needed, "+
			"or if it is gone for good, name it in --lost", c.describe(silent))
	}
	slices.Sort(lost)
	return survivors, slices.DeleteFunc(slices.Compact(lost), c.givenUp), nil
}

// stores returns every store that anyone knows of, in order.
func (c Census) stores() []ranges.NodeID {
	ids := slices.Concat(c.Named, c.Answer)
	for _, m := range c.Members.Members {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// givenUp reports whether the member list already says that a store will never vote again.
func (c Census) givenUp(id ranges.NodeID) bool {
	m, listed := c.Members.Member(id)
	alone := c.Members.Version == 0 && len(c.Members.Members) == 1 // Its node has lost the file, and knows nothing of the others.
	// A list that has a recovery's bar without its record may be from before that recovery's survivors joined.
	unheardOf := c.Members.Bar.Recovery > c.Members.LastRecovery() && slices.Contains(c.Members.Bar.Survivors, id)
	return m.Retired || m.Removed || !listed && id < c.Members.NextNode && !alone && !unheardOf
}

// resolve returns the stores that name stands for. An address outlives its stores, so it stands for
// those there that do not answer, if there are any.
func (c Census) resolve(name api.NodeName) ([]ranges.NodeID, error) {
	if name.ID != 0 {
		if name.ID >= c.Members.NextNode && !slices.Contains(c.Named, name.ID) {
			return nil, api.Errorf(api.NotFound, "there is no node %v: `drover status` lists them", name.ID)
		}
		return []ranges.NodeID{name.ID}, nil
	}
	var there []ranges.NodeID
	for _, m := range c.Members.Members {
		if slices.Contains([]string{m.Addr, m.RESP, m.HTTP}, name.Addr) {
			there = append(there, m.ID)
		}
	}
	if len(there) == 0 || name.Addr == "" {
		return nil, api.Errorf(api.NotFound, "there is no node at %s: `drover status` lists them", name.Addr)
	}
	if silent := slices.DeleteFunc(slices.Clone(there), func(id ranges.NodeID) bool { return slices.Contains(c.Answer, id) }); len(silent) > 0 {
		return silent, nil
	}
	return there, nil
}

func (c Census) describe(ids []ranges.NodeID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
		if m, listed := c.Members.Member(id); listed {
			names[i] = fmt.Sprintf("%v (%s)", id, m.Addr)
		}
	}
	return strings.Join(names, ", ")
}
