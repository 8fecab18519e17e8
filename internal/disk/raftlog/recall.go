package raftlog

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

var errNotRecalled = errors.New("the entry has yet to be read")

// A Recall lets code that reads a few entries run without waiting for the disk. It is run again after each read that it needs.
// The zero Recall is ready for use.
type Recall struct {
	entries map[Position]*raftpb.Entry // No position is ever used again, so none goes stale.
	wanted  *Fetch
}

// Try calls f. Meanwhile g.Entries fails rather than read the disk, and may return fewer entries than would fit.
// If it did fail for that, Try returns a Fetch, to be done and then passed to Finish.
func (c *Recall) Try(g *Group, f func()) *Fetch {
	g.recall, c.wanted = c, nil
	defer func() { g.recall = nil }()
	f()
	return c.wanted
}

// Finish is g.FinishFetch, but keeps the entries for the next Try.
func (c *Recall) Finish(g *Group, f *Fetch) error {
	entries, err := g.FinishFetch(f)
	if c.entries == nil {
		c.entries = map[Position]*raftpb.Entry{}
	}
	for n, e := range entries {
		c.entries[f.extents[n].start] = e
	}
	return err
}

// instead returns as many of f's first entries as it has.
func (c *Recall) instead(f *Fetch) (entries []*raftpb.Entry, _ error) {
	for _, x := range f.extents {
		if c.entries[x.start] == nil {
			break
		}
		entries = append(entries, c.entries[x.start])
	}
	if len(entries) == 0 {
		c.wanted = f
		return nil, errNotRecalled
	}
	return entries, nil
}
