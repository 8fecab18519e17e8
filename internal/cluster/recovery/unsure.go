package recovery

// A log holds what a transaction tried, and not what came of it. If it tested a key that is in a bad block,
// a replay can only guess. It takes that key for missing, which every stretch does alike, and names the keys that depend on it.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

func (b *builder) getOrGuess(key, buf []byte) ([]byte, bool, error) {
	if _, changed := b.changes[string(key)]; !changed && b.from.Unreadable.Contains(string(key)) {
		b.unsure = with(b.unsure, string(key), true)
		return nil, false, nil
	}
	return b.get(key, buf)
}

// spreadUnsure makes all keys of a command's transactions unsure if one is. They stay so, since a lock that was never taken would bar later writes.
func (b *builder) spreadUnsure(command []byte) {
	if len(b.unsure) == 0 {
		return
	}
	writes, ok := statemachine.DecodeWrites(command)
	if !ok {
		return
	}
	for w := range writes.All() {
		if w.Op != wire.Prepare && w.Op != wire.Decide {
			continue
		}
		part := intent.PartOf(w.Op, w.Value).Part
		if keys := slices.Collect(part.Keys()); slices.ContainsFunc(keys, func(key []byte) bool { return b.unsure[string(key)] }) {
			for _, key := range keys {
				b.unsure[string(key)] = true
			}
		}
	}
}

// unsure returns the unsure keys of the job's stretches. It changes nothing.
func (s *Survivor) unsure(ctx context.Context, j job) (keys []string, _ error) {
	logs := byRange(j.Logs)
	for _, stretch := range j.Stretches {
		b := &builder{Survivor: s, job: &j, logs: logs, from: stretch.From, changes: map[string]change{}}
		b.finish = func(context.Context, *statemachine.State, ranges.Span) error { return nil }
		state, err := b.openToRead(ctx)
		if err == nil {
			err = b.replay(ctx, state, stretch.Span)
		}
		if err != nil {
			return nil, api.Errorf(api.CodeOf(err), "%s cannot replay %v: %v", s.host.Self().Addr, stretch.Span, err)
		}
		keys = append(keys, slices.DeleteFunc(slices.Sorted(maps.Keys(b.unsure)), func(key string) bool { return !stretch.Contains([]byte(key)) })...)
	}
	return keys, nil
}

// noteUnsure adds a note for the unsure keys of each node's stretches.
func (r *run) noteUnsure(ctx context.Context, s *diagnosis, nodes []nodeInfo) error {
	keys := make([][]string, len(nodes))
	err := r.eachHolder(s, nodes, func(c *plan.Copy) bool { return len(c.Unreadable) > 0 }, func(i int, j job, _ []*plan.Stretch) (err error) {
		keys[i], err = methodUnsure.call(ctx, r.env, nodes[i].Self.Addr, j)
		return err
	})
	for some := range slices.Chunk(slices.Concat(keys...), keysPerNote) {
		s.Notes = append(s.Notes, fmt.Sprintf(tornPrefix+"tested a key that cannot be read, and may be torn: the values of %q may be wrong", some))
	}
	return err
}

const keysPerNote = 16
