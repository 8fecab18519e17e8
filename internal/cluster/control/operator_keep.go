package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/store"
)

// A boundary is a key, and the range that is thought to start there.
type boundary struct {
	Range ranges.RangeID
	Key   api.Key
}

// keepAll returns when the boundary at each of the sorted keys will last like a new one. Some may have been there before, and
// so may be about to merge away. It splits again at any that has.
func (s *splitter) keepAll(ctx context.Context, keys []string) error {
	for advanced := time.Now(); ; {
		before := len(keys)
		keys = s.keepRound(ctx, keys)
		if len(keys) == 0 {
			return nil
		}
		if len(keys) < before {
			advanced = time.Now()
		} else if time.Since(advanced) > splitStallTimeout {
			return api.Errorf(api.Unavailable, "the ranges that start at %d of the keys do not answer, and so may yet merge; see `drover status`, and run this again", len(keys))
		}
		if err := s.awaitNews(ctx, keys[0]); err != nil {
			return err
		}
		if merged := s.remaining(keys); len(merged) > 0 {
			if err := s.splitAll(ctx, merged); err != nil {
				return err
			}
		}
	}
}

// keepRound asks all leaders at the same time, and returns the keys that are not yet kept.
func (s *splitter) keepRound(ctx context.Context, keys []string) []string {
	asks := map[ranges.NodeID][]boundary{}
	for _, key := range keys {
		if route, holds := s.agent.rangeMap.Lookup([]byte(key)); holds && route.Leader != 0 && key != "" {
			asks[route.Leader] = append(asks[route.Leader], boundary{route.Desc.ID, api.Key(key)})
		}
	}
	kept := map[api.Key]bool{"": true}
	var leaders sync.WaitGroup
	for leader, boundaries := range asks {
		leaders.Go(func() {
			for some := range slices.Chunk(boundaries, keysPerCall) {
				answer, err := rpc.Call(ctx, s.agent.rpc, s.agent.peer(leader), callKeep, some, splitCallTimeout)
				if err != nil {
					return
				}
				s.mu.Lock()
				for _, key := range answer {
					kept[key] = true
				}
				s.mu.Unlock()
			}
		})
	}
	leaders.Wait()
	return slices.DeleteFunc(keys, func(key string) bool { return kept[api.Key(key)] })
}

// keepLocal starts to keep the boundaries of ranges that are led here, and returns those for which that is done.
func (a *Agent) keepLocal(ctx context.Context, boundaries []boundary) ([]api.Key, error) {
	var kept []api.Key
	err := a.eachOnLoop(ctx, len(boundaries), func(s *store.Store, i int) {
		b := boundaries[i]
		done := store.KeepStart(s, b.Range, string(b.Key))
		if done {
			kept = append(kept, b.Key)
		}
	})
	if err != nil {
		return nil, err
	}
	return kept, nil
}
