package membership

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
)

const (
	maxGrants, maxGrantsBytes   = 1000, 128 << 10 // Every node is sent all of them with each change of the list.
	maxPrefixes, maxPrefixBytes = 32, 256         // Each script takes its caller's along.

	maxWitnesses = 15 // Every node may call each of them.
)

// Grant replaces what a name may do. A grant of nothing removes the name.
func (r *List) Grant(g api.Grant) error {
	if err := checkGrant(g); err != nil {
		return err
	} else if err := r.ClusterVersion.Require(version.Grants, "a grant"); err != nil {
		return api.Errorf(api.Refused, "%v", err)
	}
	g.Read, g.Write = slices.Compact(slices.Sorted(slices.Values(g.Read))), slices.Compact(slices.Sorted(slices.Values(g.Write)))
	grants := slices.DeleteFunc(slices.Clone(r.Grants), func(other api.Grant) bool { return other.Name == g.Name })
	if len(g.Read)+len(g.Write) > 0 {
		grants = append(grants, g)
		slices.SortFunc(grants, func(a, b api.Grant) int { return strings.Compare(a.Name, b.Name) })
	}
	if encoded, _ := json.Marshal(grants); len(grants) > maxGrants || len(encoded) > maxGrantsBytes { // It cannot fail.
		return api.Errorf(api.Refused, "a cluster keeps at most %d grants, of %d KiB in all", maxGrants, maxGrantsBytes>>10)
	}
	r.Grants = grants
	return nil
}

func checkGrant(g api.Grant) error {
	if err := certs.CheckName(g.Name); err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	} else if len(g.Read)+len(g.Write) > maxPrefixes {
		return api.Errorf(api.Invalid, "a grant has at most %d prefixes", maxPrefixes)
	}
	for _, prefix := range slices.Concat(g.Read, g.Write) {
		switch {
		case prefix == "":
			return api.Errorf(api.Invalid, "an empty prefix would grant every key: for that, use the role %s or %s", certs.ReadOnly, certs.ReadWrite)
		case len(prefix) > maxPrefixBytes:
			return api.Errorf(api.Invalid, "a prefix has at most %d bytes", maxPrefixBytes)
		case strings.Contains(string(prefix), "\x00"): // It could cover the pages of a collection, and not its head.
			return api.Errorf(api.Invalid, "a prefix cannot have a zero byte, as %q has", prefix)
		}
	}
	return nil
}

// Listening returns the members that may run at their addresses, and so may serve clients.
func (r *List) Listening() (ids []ranges.NodeID) {
	for _, m := range r.Members {
		if !m.Gone() && !m.Displaced {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Witnesses returns the members that a node without a planner asks whether its grants are current. The oldest change the least.
func (r *List) Witnesses() []ranges.NodeID {
	all := slices.DeleteFunc(r.Listening(), func(id ranges.NodeID) bool { return r.Edit(id).Retired })
	return all[:min(len(all), maxWitnesses)]
}

// MostWitnessesAmong reports whether some nodes include more than half of the Witnesses.
func (r *List) MostWitnessesAmong(some []ranges.NodeID) bool {
	all := r.Witnesses()
	others := slices.DeleteFunc(slices.Clone(all), func(id ranges.NodeID) bool { return slices.Contains(some, id) })
	return 2*len(others) < len(all)
}
