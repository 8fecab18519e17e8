package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A keptList is the member list of a node that has retired its store and lost the list's own files. It is
// read from the kept files once, since that can take longer than a census waits.
type keptList struct {
	mu   sync.Mutex
	list *membership.List
	seen []ranges.NodeID
}

// keptMembers returns nil if the kept files have no copy of the system range that can be read. Without
// its log that copy may be old, so seen has the stores that the node has met, which the list may lack.
func (s *Survivor) keptMembers(ctx context.Context, cluster wire.ClusterID) (_ *membership.List, seen []ranges.NodeID, _ error) {
	s.kept.mu.Lock()
	defer s.kept.mu.Unlock()
	if s.kept.list != nil {
		return s.kept.list, s.kept.seen, nil
	}
	defer s.archives.close()
	list, err := s.readKeptMembers(context.WithoutCancel(ctx), cluster)
	if err != nil || list == nil {
		return nil, nil, err
	}
	kept, err := s.host.Kept(cluster)
	if err != nil {
		return nil, nil, err
	}
	if kept.Bar.Recovery > list.Bar.Recovery { // The list is from before that recovery, whose number must not be used again.
		list.Impose(kept.Bar)
		kept.Seen = slices.Concat(kept.Seen, kept.Bar.Survivors)
	}
	s.kept.list, s.kept.seen = list, kept.Seen
	return list, kept.Seen, nil
}

// readKeptMembers replays the kept logs over the best copy, as a rebuild would. The copy alone may lack the latest nodes.
func (s *Survivor) readKeptMembers(ctx context.Context, cluster wire.ClusterID) (*membership.List, error) {
	inv, err := s.inventory(ctx, inventoryRequest{cluster, ranges.Fence{System: true}})
	from := plan.ChooseSystem(inv.Copies)
	if err != nil || from == nil || from.Dir == "" {
		return nil, err
	}
	b := &builder{from: from, data: archiveReader{&s.archives, from.Dir}, changes: map[string]change{}}
	var state *statemachine.State
	err = s.archives.withData(from.Dir, func(data *openData) (err error) {
		home := engine.Home{Space: from.Space, Range: ranges.SystemRange}
		state, err = statemachine.Load(home, data.records[home])
		return err
	})
	if err != nil {
		return nil, err
	}
	logs := slices.DeleteFunc(inv.Logs, func(log plan.Log) bool { return log.Range != ranges.SystemRange })
	for _, segment := range plan.Replay(state.Desc, from.Applied, logs) {
		for segment.First <= segment.Last {
			entries, err := s.entries(ctx, entriesRequest{ranges.SystemRange, segment})
			for _, e := range entries {
				err = errors.Join(err, b.applyAndFollow(ctx, state, ranges.Span{}, e)) // This range never splits.
			}
			if err != nil {
				return nil, err
			}
			segment.First += ranges.Index(len(entries))
		}
	}
	stored, found, err := b.get([]byte(s.host.MemberListKey()), nil)
	if err != nil || !found {
		return nil, err
	}
	return membership.Decode(stored)
}
