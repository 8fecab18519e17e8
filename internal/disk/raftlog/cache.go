package raftlog

import (
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/prefetch"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// What a cached entry takes beyond its payload.
const cachedEntryBytes = 128

// The cache holds each group's newest entries until the group's owner evicts them. If it
// outgrows Options.CacheBytes first, the groups that entered it earliest lose all of theirs.
type cache struct {
	bytes atomic.Int64
	queue []*Group // Includes every group with cached entries, once.
}

// Evict says that the entries through the given index need not stay in memory.
func (g *Group) Evict(through ranges.Index) {
	uncached := g.uncached()
	if through <= uncached {
		return
	}
	n := int(min(through, g.Last()) - uncached)
	if g.gathered != nil {
		g.gathered.keep(g, n)
	}
	g.release(g.cached[:n])
	switch {
	case cap(g.cached) <= len(g.fewCached):
		g.cached = slices.Delete(g.cached, 0, n)
	case n < len(g.cached):
		g.cached = g.cached[n:]
	default:
		g.cached = nil
	}
}

// uncached returns the index before the first cached entry.
func (g *Group) uncached() ranges.Index { return g.Last() - ranges.Index(len(g.cached)) }

// uncacheAfter drops the entries that an append after i is about to replace.
func (g *Group) uncacheAfter(i ranges.Index) {
	keep := max(i, g.uncached()) - g.uncached()
	g.release(g.cached[keep:])
	g.cached = g.cached[:keep]
}

func (g *Group) release(entries []*raftpb.Entry) {
	g.log.cache.bytes.Add(-cacheCost(entries))
	clear(entries)
}

// cache takes in the entries that were just appended.
func (g *Group) cache(entries []*raftpb.Entry) {
	c := &g.log.cache
	if g.cached == nil {
		g.cached = g.fewCached[:0]
	}
	g.cached = append(g.cached, entries...)
	if len(g.cached) > len(g.fewCached) {
		clear(g.fewCached[:])
	}
	c.bytes.Add(cacheCost(entries))
	if !g.queued {
		g.log.mu.Lock()
		defer g.log.mu.Unlock()
		g.queued, c.queue = true, append(c.queue, g)
	}
}

// CacheFull reports whether TrimCache has anything to do.
func (l *Log) CacheFull() bool { return l.cache.bytes.Load() > l.opts.CacheBytes }

// TrimCache brings the cache within its bound. It cannot be part of Append, because it changes
// other Groups, which other goroutines may be using then.
func (l *Log) TrimCache() {
	for c := &l.cache; l.CacheFull(); {
		victim := c.queue[0]
		victim.queued, c.queue = false, c.queue[1:]
		victim.Evict(victim.Last())
	}
}

func cacheCost(entries []*raftpb.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += cachedEntryBytes + int64(len(e.GetData()))
	}
	return bytes
}

// Prefetch fetches what g points to, of what an append will need. See replica.Prefetch.
func (g *Group) Prefetch() {
	prefetch.Next(g.slots)
}

// Cached returns entry i if it is in memory, and otherwise nil.
func (g *Group) Cached(i ranges.Index) *raftpb.Entry {
	if i <= g.uncached() || i > g.Last() {
		return nil
	}
	return g.cached[i-g.uncached()-1]
}
