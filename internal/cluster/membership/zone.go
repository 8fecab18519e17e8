package membership

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ZoneKey returns what the names of one zone have in common. Only a cluster that was
// begun by 0.2.0, which compared the names as typed, can have two spellings of one.
func ZoneKey(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// CheckZoneName refuses a name that people could not tell from another, unless a member of r has it already. r may be nil.
func CheckZoneName(name string, r *List) error {
	hidden := func(c rune) bool { return c == utf8.RuneError || !unicode.IsGraphic(c) }
	if !strings.ContainsFunc(name, hidden) {
		return nil
	}
	listed := string([]rune(name)) // JSON replaces each byte that is not UTF-8 in the same way.
	if r != nil && slices.ContainsFunc(r.Members, func(m Member) bool { return strings.TrimSpace(m.Zone) == strings.TrimSpace(listed) }) {
		return nil
	}
	return fmt.Errorf("--zone %q has a control character, or one that cannot be printed: take it out", name)
}

// CheckZone refuses to list a store in a zone that is probably a slip, and would be taken for a zone of
// its own. A node may always keep the zone that is listed for its store or for its address.
func (r *List) CheckZone(token Token, contact Contact) error {
	zone := strings.TrimSpace(contact.Zone)
	var others []Member
	for _, m := range r.Members {
		switch own := m.Token == token || m.Addr == contact.Addr; {
		case own && strings.TrimSpace(m.Zone) == zone && (m.Token == token || !m.Removed || m.Retired):
			return nil
		case !own && !m.Leaving():
			others = append(others, m)
		}
	}
	if i := slices.IndexFunc(others, func(m Member) bool { return ZoneKey(m.Zone) != "" }); zone == "" && i >= 0 {
		return fmt.Errorf("this node has no --zone, but the one at %s is in zone %q, so replicas could not be kept apart: give it its zone", others[i].Addr, others[i].Zone)
	}
	if slices.ContainsFunc(others, func(m Member) bool { return strings.TrimSpace(m.Zone) == zone }) {
		return nil
	}
	if i := slices.IndexFunc(others, func(m Member) bool { return ZoneKey(m.Zone) == ZoneKey(zone) }); i >= 0 {
		return fmt.Errorf("--zone %q differs only in case from zone %q of the node at %s: spell it the same, or choose another name", zone, others[i].Zone, others[i].Addr)
	}
	return CheckZoneName(zone, r)
}

// CheckFounders is CheckZone for the nodes that are to found a cluster, whichever of them would come first.
func CheckFounders(founders []Member) error {
	for i, m := range founders {
		others := List{Members: slices.Delete(slices.Clone(founders), i, i+1)}
		if err := others.CheckZone(m.Token, m.Contact); err != nil {
			return fmt.Errorf("%s: %w", m.Addr, err)
		}
	}
	return nil
}

// ZoneWarning names the nodes that have no zone in a cluster where others have one. It is empty if there are none.
func (r *List) ZoneWarning() string {
	const mostNamed = 8
	var without []string
	someHave := false
	for _, m := range r.Members {
		switch {
		case m.Leaving():
		case ZoneKey(m.Zone) != "":
			someHave = true
		case len(without) < mostNamed:
			without = append(without, m.ID.String())
		case len(without) == mostNamed:
			without = append(without, "and more")
		}
	}
	if !someHave || without == nil {
		return ""
	}
	return "some nodes have a zone and others have none, so the loss of one zone may take ranges down: give --zone to " + strings.Join(without, ", ")
}
