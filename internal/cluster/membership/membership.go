// Package membership defines the member list, which holds the cluster's nodes and its settings.
//
// The system range has the authoritative list, and only the coordinator changes it. Every node also
// keeps a copy on its disk, so that it can find its peers and honour the settings while the system
// range is down. A node ID is never reused. Callers must not change a List that others can see:
// they change the copy that Next returns.
package membership

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

const (
	// FirstNode is the ID of the node that bootstraps the cluster.
	FirstNode ranges.NodeID = 1

	format = 1
)

// A Token is a random name that a store gives itself before it has a NodeID.
type Token uint64

// A Contact is where a node is, and what it runs.
type Contact struct {
	Addr string `json:"addr"` // Its advertised --listen address.
	RESP string `json:"resp,omitempty"`
	HTTP string `json:"http,omitempty"`
	Zone string `json:"zone,omitempty"`

	Version version.Version `json:"version"` // Of its binary.
}

// A Member is one store that has joined.
type Member struct {
	ID    ranges.NodeID `json:"id"`
	Token Token         `json:"token"`
	Contact

	// IPs stand in for the name in Addr while no name server answers. A list of 0.2.0 has none, so each node sees that its own are entered.
	IPs IPs `json:"ips,omitempty"`

	// Dead says that its replicas are to be replaced: it was silent for too
	// long, or another store has its address. It ends when the store registers
	// again, since an intact disk may be a range's only way back to a majority.
	Dead bool `json:"dead,omitempty"`
	// Displaced is Dead because another store has its address.
	Displaced bool `json:"displaced,omitempty"`
	// Successor says that it joined, empty, at an address where another store was listed, and is still there.
	Successor bool `json:"successor,omitempty"`
	// Retired is Dead for good, because its disk cannot be trusted or a recovery has barred it.
	Retired  bool `json:"retired,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// Removed says that it was Leaving, and has been emptied.
	Removed bool `json:"removed,omitempty"`
}

// Leaving reports whether m is not expected to hold replicas again.
func (m Member) Leaving() bool { return m.Draining || m.Displaced || m.Retired }

// Gone reports whether m holds nothing and is not expected to run again.
func (m Member) Gone() bool { return m.Removed && m.Dead }

// A List is immutable once shared: change a copy, made by Next.
//
// Invariants:
//  1. Members is ordered by ID, and all IDs are below NextNode. Decode checks it.
//  2. An ID that was once listed and no longer is was Removed, and is never listed again.
//     TestAForgottenIDIsNotGivenOutAgain checks it.
type List struct {
	Format   int               `json:"format"`
	Cluster  wire.ClusterID    `json:"cluster"`
	Version  uint64            `json:"version"` // Zero if the system range never held it.
	NextNode ranges.NodeID     `json:"next_node"`
	Members  []Member          `json:"members"`
	Values   map[string]string `json:"settings,omitempty"` // Those that were set, as they were typed.
	Paused   bool              `json:"paused,omitempty"`   // All moves but repairs are paused.

	// ClusterVersion says which formats the nodes may write, and only rises. See package version.
	// A node whose binary is older must neither adopt the list nor pass it on, since it would drop
	// the fields that it does not know.
	ClusterVersion version.Version `json:"cluster_version"`

	// KeptUntil is the date before which no ranges merge, since 0.2.0 does not record which splits were asked for.
	KeptUntil clock.Date `json:"kept_until,omitzero"`

	// Bar is that of the latest recovery, which also bars all that earlier ones did.
	Bar        ranges.Bar           `json:"bar,omitzero"`
	Recoveries []api.RecoveryRecord `json:"recoveries,omitempty"`

	// Grants are in the order of their names. Grant replaces the slice, so Next need not copy it.
	Grants []api.Grant `json:"grants,omitempty"`

	// Changes counts the operators' changes of grants, settings, drains and Paused, from version.CountedChanges on. See api.WithAfter.
	Changes uint64 `json:"changes,omitempty"`

	// Restore is for a status, or a recovery, without the system range.
	Restore RestoreCopy `json:"restore,omitzero"`
}

// Alone returns the member list of a node that knows of no other.
func Alone(cluster wire.ClusterID, self Member) *List {
	return &List{Format: format, Cluster: cluster, NextNode: self.ID + 1, Members: []Member{self}}
}

// Next returns a copy of r for the following version to be built on.
func (r *List) Next() *List {
	n := *r
	n.Version++
	n.Members, n.Values = slices.Clone(r.Members), maps.Clone(r.Values)
	return &n
}

// Member returns the member with the given ID.
func (r *List) Member(id ranges.NodeID) (Member, bool) {
	if m := r.Edit(id); m != nil {
		return *m, true
	}
	return Member{}, false
}

// Edit returns the member with the given ID in place, or nil.
func (r *List) Edit(id ranges.NodeID) *Member {
	i, found := r.search(id)
	if !found {
		return nil
	}
	return &r.Members[i]
}

// Present returns the members that may run.
func (r *List) Present() (ids []ranges.NodeID) {
	for _, m := range r.Members {
		if !m.Gone() && !m.Retired {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func (r *List) search(id ranges.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(r.Members, id, func(m Member, id ranges.NodeID) int { return cmp.Compare(m.ID, id) })
}

// ByToken returns the member that joined with the given token.
func (r *List) ByToken(token Token) (Member, bool) {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Token == token }); i >= 0 {
		return r.Members[i], true
	}
	return Member{}, false
}

// Register lists the store with the given token at contact, under a new ID if
// it is new. Whoever else was listed at that address is evidently gone, and is
// declared dead now rather than after dead-after.
func (r *List) Register(token Token, contact Contact) ranges.NodeID {
	known, ok := r.ByToken(token)
	if !ok {
		known.ID = r.NextNode
		r.NextNode++
		taken := slices.ContainsFunc(r.Members, func(m Member) bool { return m.Addr == contact.Addr })
		r.Members = append(r.Members, Member{ID: known.ID, Token: token, Contact: contact, Successor: taken})
	}
	for i := range r.Members {
		if m := &r.Members[i]; m.ID == known.ID {
			if m.Addr != contact.Addr {
				m.Successor, m.IPs = false, ""
			}
			m.Contact, m.Dead, m.Displaced = contact, m.Retired, false
			m.Removed = m.Removed && m.Leaving()
		} else if m.Addr == contact.Addr {
			m.Dead, m.Displaced = true, true
		}
	}
	return known.ID
}

// Small reports whether the cluster has too few nodes for a range's replicas, even with those that it has lost.
func (r *List) Small() bool {
	var addrs []string
	for _, m := range r.Members {
		if !slices.Contains(addrs, m.Addr) {
			addrs = append(addrs, m.Addr)
		}
		if len(addrs) >= ranges.Copies {
			return false
		}
	}
	return true
}

// MustRegister reports whether a store that is running at contact should register again,
// to correct what r says of it.
func (r *List) MustRegister(id ranges.NodeID, contact Contact) bool {
	m, listed := r.Member(id)
	return listed && !m.Retired && (m.Dead || m.Contact != contact)
}

// Retire gives up on a store for good.
func (r *List) Retire(id ranges.NodeID) {
	if m := r.Edit(id); m != nil {
		m.Dead, m.Retired = true, true
	}
}

// Forget takes a member off the list, provided that it is removed and dead.
func (r *List) Forget(id ranges.NodeID) {
	r.Members = slices.DeleteFunc(r.Members, func(m Member) bool { return m.ID == id && m.Gone() })
}

// Forgotten reports whether id was given out, and is no longer listed. Such a store is barred for
// good. The list needs no record of it for that, since NextNode only grows.
func (r *List) Forgotten(id ranges.NodeID) bool {
	return id != 0 && id < r.NextNode && r.Edit(id) == nil
}

// Encode returns r as JSON, which is small, rarely sent, and readable on disk.
func (r *List) Encode() []byte {
	b, err := json.Marshal(r)
	if err != nil {
		panic(err)
	}
	return b
}

// An Encoded keeps the encoding of the last List that it was given, since many nodes ask for the
// same one. The zero Encoded is ready for use, and safe for concurrent use.
type Encoded struct {
	mu    sync.Mutex
	list  *List
	bytes []byte
}

// Of returns r.Encode(), which the caller must not change.
func (e *Encoded) Of(r *List) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.list != r {
		e.list, e.bytes = r, r.Encode()
	}
	return e.bytes
}

// Decode reads and checks what Encode wrote.
func Decode(b []byte) (*List, error) {
	r := new(List)
	if err := json.Unmarshal(b, r); err != nil {
		return nil, err
	}
	if r.Format != format {
		return nil, fmt.Errorf("the member list has format %d, and this version reads only %d", r.Format, format)
	}
	var last ranges.NodeID
	for _, m := range r.Members {
		if m.ID <= last || m.ID >= r.NextNode {
			return nil, errors.New("the listed members are out of order")
		}
		last = m.ID
	}
	return r, nil
}

// relayGroup is how many consecutive IDs make a group, how many groups a larger one, and so on.
const relayGroup = 16

// Relay returns the member from which node id should read the changes of the range map and of this
// list, or zero if it should read the planner's. That is the first usable member of the smallest
// group in which id is not itself the first. The planner stands in for the first of every group
// that begins at zero, so a small cluster has no relays.
//
// A relay has a lower ID than its readers, so there is no cycle even among nodes with different
// lists. A join changes nobody's relay. No node has more than 15 readers for each size of group.
func (r *List) Relay(id ranges.NodeID) ranges.NodeID {
	for size := uint64(relayGroup); uint64(id) >= size; size *= relayGroup {
		first, _ := r.search(id - ranges.NodeID(uint64(id)%size))
		for _, m := range r.Members[first:] {
			if m.ID >= id {
				break
			}
			if !m.Dead && !m.Removed {
				return m.ID
			}
		}
	}
	return 0
}

// RecordsKeeps reports whether each range, or else KeptUntil, says how long its boundary must last. No ranges merge before that.
func (r *List) RecordsKeeps() bool { return r.ClusterVersion >= version.V0_3 }
