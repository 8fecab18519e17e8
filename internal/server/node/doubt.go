package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
	"github.com/drover-kv/drover/internal/kv/store"
)

// doubtInterval is the time between two looks at the replicas of a copied directory.
const doubtInterval = 200 * time.Millisecond

// sealedFile returns the file that every sync of the log writes.
func (inc *incarnation) sealedFile() string {
	return filepath.Join(inc.dir.PartPath(logPart), raftlog.MarkName)
}

// awaitTrust ends the doubt of a copied directory, once its replicas have caught up or an operator vouches for it.
func (h *storeHost) awaitTrust(ctx context.Context) {
	if !h.id.Doubted {
		return
	}
	h.cfg.Log.Warn(h.doubtWarning())
	h.doubted.Store(true)
	defer h.doubted.Store(false)
	for trusted := false; clock.Sleep(ctx, doubtInterval); {
		if taken, _ := h.dir.TakeTrust(); taken { // After an error the file is still there.
			h.cfg.Log.Warn("an operator has vouched for this copy of the directory")
			h.Do((*store.Store).Trust)
			trusted = true
		}
		here, all := h.control.RangesHere()
		if !all && !trusted {
			continue
		}
		if ended, _ := ask(h, health.Limit, func(s *store.Store) bool { return s.EndDoubt(here...) }); ended {
			if err := h.dir.Update(func(id *identity.Identity) { id.Doubted = false }); err != nil {
				h.fail(err)
			}
			h.cfg.Log.Info("the copied directory votes as usual again")
			return
		}
	}
}

func (inc *incarnation) doubtWarning() string {
	return "its directory is a copy, which may lack writes, so it counts toward a range's majority only once all other nodes of that range have answered. " +
		"Start them. If there is none, or one is gone for good, or a range waits although all are up, create the file " + inc.dir.TrustPath() + " on this node; writes that were confirmed after the copy was made may then be lost"
}

// noteFork records for the operator what a store that ended in cause may hold, and the cluster lack.
// Only the loop's goroutine may call it.
func (h *storeHost) noteFork(cause error) {
	if errors.Is(cause, replica.ErrForked) {
		h.saveFork(identity.Fork{Reason: cause.Error()}, h.store.SuspectSpans())
	}
}

// noteForgotten records that another store has voted after it forgot what this one saw of it. That cannot wait
// for a conflict: if both histories have had an election, their logs may differ in nothing that Raft compares.
func (h *storeHost) noteForgotten(ctx context.Context) {
	type finding struct {
		suspected, known bool
		spans            ranges.Spans
	}
	var f finding
	for pause := time.Duration(0); !f.known && clock.Sleep(ctx, pause); pause = doubtInterval {
		f, _ = ask(h, health.Limit, func(s *store.Store) finding {
			suspected, known := s.Suspected()
			return finding{suspected, known, s.SuspectSpans()}
		})
	}
	if f.suspected {
		h.saveFork(identity.Fork{Reason: "another node has run from an old copy of its disk", Unproven: true}, f.spans)
	}
}

func (h *storeHost) saveFork(fork identity.Fork, spans ranges.Spans) {
	fork.Node, fork.Time = h.id.Node, time.Now()
	for _, span := range spans {
		fork.Spans = append(fork.Spans, span.String())
	}
	h.cfg.Log.Error("confirmed writes may have been lost", "spans", fork.Spans, "reason", fork.Reason)
	if err := h.dir.SaveFork(fork); err != nil {
		h.cfg.Log.Error("cannot record that", "reason", err)
	}
}

// watchFork records what witnesses find, and notices when the operator deletes the record of a fork.
func (h *storeHost) watchFork(ctx context.Context) {
	for {
		var look <-chan time.Time
		if _, found := h.dir.Fork(); found {
			look = time.After(time.Second)
		}
		select {
		case <-h.forgotten:
			h.noteForgotten(ctx)
		case <-look:
			h.dir.LoadFork()
		case <-ctx.Done():
			return
		}
	}
}

// warning returns what the status must say of this node's directory, if anything.
func (inc *incarnation) warning() string {
	var texts []string
	if fork, found := inc.dir.Fork(); found {
		const mostNamed = 3
		spans := strings.Join(fork.Spans[:min(len(fork.Spans), mostNamed)], ", ")
		if len(fork.Spans) > mostNamed {
			spans += fmt.Sprintf(" and %d more spans", len(fork.Spans)-mostNamed)
		}
		fate := fmt.Sprintf("The store of %v, which may hold them, has been set aside", fork.Node)
		if fork.Unproven {
			fate = "Their replicas may differ, which `drover verify` shows"
		}
		texts = append(texts, fmt.Sprintf("CONFIRMED WRITES MAY BE LOST in %.500s, since a node ran from an old copy of its disk. %s. "+
			"If ranges stay unavailable, `drover recover` goes on from one of their two histories. %s lists the spans; delete it to end this warning", cmp.Or(spans, "the system range"), fate, inc.dir.ForkPath()))
	}
	if inc.doubted.Load() {
		texts = append(texts, inc.doubtWarning())
	}
	if inc.witness.failing.Load() {
		texts = append(texts, "it cannot save sightings.json, so after a restart it may not notice that a peer's disk was restored; see its log")
	}
	return strings.Join(texts, "; ")
}
