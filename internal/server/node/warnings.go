package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/kv/replica"
)

// warning returns what the status must say of this node's directory, if anything.
func (inc *incarnation) warning() string {
	var texts []string
	if fork, found := inc.dir.Fork(); found {
		fate := fmt.Sprintf("The store of %v, which may hold them, has been set aside", fork.Node)
		if fork.Unproven {
			fate = "Their replicas may differ, which `drover verify` shows"
		}
		texts = append(texts, fmt.Sprintf("CONFIRMED WRITES MAY BE LOST in %.500s, since a node ran from an old copy of its disk. %s. "+
			"If ranges stay unavailable, `drover recover` goes on from one of their two histories. %s lists the spans; delete it to end this warning",
			cmp.Or(nameFirst(fork.Spans, 3, "spans"), "the system range"), fate, inc.dir.ForkPath()))
	}
	if d := inc.doubt.Load(); d != nil && d.stuck && len(d.voters) > 0 {
		texts = append(texts, d.warning(inc.dir.Identity().Node))
	}
	if text := inc.tokenless.Load(); text != nil {
		texts = append(texts, *text)
	}
	if text := memoryWarning(inc.cfg.Memory, machineMemory()); text != "" {
		texts = append(texts, text)
	}
	if inc.witness.failing.Load() {
		texts = append(texts, "it cannot save sightings.json, so it cannot end the doubt about a peer that reboots; see its log")
	}
	if h := inc.host.Load(); h != nil {
		m := h.db.Metrics()
		if text := sizingWarning(m.LiveBytes, inc.cfg.Memory, m.Files(), descriptorLimit()); text != "" {
			texts = append(texts, text)
		}
		texts = append(texts, m.Notes()...)
		if text := h.lockWarning(); text != "" {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, "; ")
}

// noteFork records for the operator what a store that ended in cause may hold, and the cluster lack.
// Only the loop's goroutine may call it.
func (h *storeHost) noteFork(cause error) {
	if !errors.Is(cause, replica.ErrForked) {
		return
	}
	saveFork(h.cfg, h.dir, identity.Fork{Reason: cause.Error()}, h.store.Spans())
}

// noteMistakenTrust records for the operator that a disk for which they vouched has proved to be an old one.
func noteMistakenTrust(cfg Config, dir *identity.Dir, cause error) {
	if dir.Identity().Vouched && (errors.Is(cause, identity.ErrOutdated) || errors.Is(cause, replica.ErrForgotten)) && !errors.Is(cause, errTwin) {
		noteOldDiskVoted(cfg, dir, cause)
	}
}

func noteOldDiskVoted(cfg Config, dir *identity.Dir, proof error) {
	saveFork(cfg, dir, identity.Fork{Reason: proof.Error(), Unproven: true}, ranges.Union(ranges.Span{}))
}

func saveFork(cfg Config, dir *identity.Dir, fork identity.Fork, spans ranges.Spans) {
	fork.Node, fork.Time = dir.Identity().Node, time.Now()
	for _, span := range spans {
		fork.Spans = append(fork.Spans, span.String())
	}
	cfg.Log.Error("confirmed writes may have been lost", "spans", fork.Spans, "reason", fork.Reason)
	if err := dir.SaveFork(fork); err != nil {
		cfg.Log.Error("cannot record that", "reason", err)
	}
}

// watchFork notices when the operator deletes the record of a fork.
func (inc *incarnation) watchFork(ctx context.Context) {
	for ctx.Err() == nil {
		for _, found := inc.dir.Fork(); found && clock.Sleep(ctx, time.Second); _, found = inc.dir.Fork() {
			inc.dir.LoadFork()
		}
		select {
		case <-inc.forked:
		case <-ctx.Done():
		}
	}
}
