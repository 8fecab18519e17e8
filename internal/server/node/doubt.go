package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/kv/store"
)

// doubtInterval is the time between two looks at the replicas of a store that is in doubt.
const doubtInterval = 100 * time.Millisecond

// errInDoubt fails only /readyz, so that a rolling restart does not stop the next node before this one counts.
var errInDoubt = errors.New("this node does not vote yet: it is asking the others whether its disk is up to date")

// An openDoubt is what was last seen of a doubt that has not ended.
type openDoubt struct {
	voters []store.DoubtedVoter
	stuck  bool // Their number has not fallen for health.Limit. Until then the doubt is expected to end by itself.
}

// watchDoubt ends the store's doubt once its replicas have caught up.
func (h *storeHost) watchDoubt(ctx context.Context) {
	type look struct {
		ended  bool
		voters []store.DoubtedVoter
	}
	began := time.Now()
	movedAt, pause := began, doubtInterval
	for h.doubt.Load() != nil && clock.Sleep(ctx, pause) {
		before := h.doubt.Load()
		looked := time.Now()
		here, all := h.control.RangesHere()
		seen, answered := ask(h, health.Limit, func(s *store.Store) look { return look{all && s.EndDoubt(here...), s.DoubtedVoters()} })
		pause = min(max(doubtInterval, 8*time.Since(looked)), health.Limit) // Each look visits all replicas and routes.
		if seen.ended {
			h.cfg.Log.Info("the doubt about this node's disk has ended", "after", time.Since(began).Round(time.Millisecond))
			_ = h.endDoubt(false) // The node stops if it fails.
		}
		if seen.ended || !answered || before == nil {
			continue
		}
		if !before.stuck && len(seen.voters) < len(before.voters) {
			movedAt = time.Now()
		}
		now := &openDoubt{seen.voters, time.Since(movedAt) > health.Limit}
		if now.stuck && !before.stuck && len(now.voters) > 0 {
			h.cfg.Log.Warn(now.warning(h.id.Node))
		}
		if now.stuck {
			pause = max(pause, lookInterval)
		}
		h.doubt.CompareAndSwap(before, now)
	}
}

func (h *storeHost) endDoubt(vouched bool) error {
	err := h.dir.Update(func(id *identity.Identity) { id.Doubted, id.Vouched = false, id.Vouched || vouched })
	if err != nil {
		h.fail(err)
	}
	h.doubt.Store(nil)
	return err
}

// Trust implements control.Host. The operator's word counts only for this doubt, and is not kept for another.
func (h *storeHost) Trust() (api.Trusted, error) {
	result := api.Trusted{Node: h.id.Node, Doubted: h.doubt.Load() != nil, Ranges: []api.WaitedRange{}}
	if !result.Doubted {
		return result, nil
	}
	if err := h.learnTrusted(identity.Trusted{h.id.Node: {h.id.History.Recent()}}); err != nil {
		return result, err
	}
	voters, answered := ask(h, health.Limit, func(s *store.Store) []store.DoubtedVoter {
		defer s.Trust()
		return s.DoubtedVoters()
	})
	if !answered {
		return result, errLoopStuck
	}
	for _, v := range voters {
		result.Ranges = append(result.Ranges, api.WaitedRange{ID: v.Desc.ID, Start: api.Key(v.Desc.Span.Start), End: api.Key(v.Desc.Span.End), For: v.Silent})
	}
	h.cfg.Log.Warn("an operator has vouched for this node's disk", "ranges_that_waited", len(voters))
	return result, h.endDoubt(true)
}

// warning says which ranges wait, for whom, and what the operator can do.
func (d *openDoubt) warning(self ranges.NodeID) string {
	var waiting, silent []string
	for _, v := range d.voters {
		waiting = append(waiting, v.Desc.ID.String())
		for _, node := range v.Silent {
			if !slices.Contains(silent, node.String()) {
				silent = append(silent, node.String())
			}
		}
	}
	slices.Sort(silent)
	text := fmt.Sprintf("its disk is in doubt, since it may be an old one, so it does not vote in %s. ", nameFirst(waiting, 3, "ranges"))
	if len(silent) > 0 {
		text += fmt.Sprintf("They wait for an answer from %s: start what is down. If that is gone for good", nameFirst(silent, 8, "nodes"))
	} else {
		text += "No voter's answer is missing. If they stay unavailable"
	}
	return text + fmt.Sprintf(", run `drover trust %v`. That loses nothing, unless the disk was put back from a copy or a snapshot", self)
}

// nameFirst lists at most so many names, and counts the rest.
func nameFirst(names []string, most int, plural string) string {
	text := strings.Join(names[:min(len(names), most)], ", ")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more %s", len(names)-most, plural)
	}
	return text
}
