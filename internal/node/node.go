// Package node wires one node together. It is the only place where the real
// clock, disk and network meet the logic.
//
// One goroutine, the loop, owns the store, and everything reaches it through its
// inbox. Whatever waits for the disk runs in pools. A process normally lives
// once; one whose disk proves old or damaged retires that store, and begins a
// second life as a new one.
package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/control"
	"github.com/drover-kv/drover/internal/identity"
	"github.com/drover-kv/drover/internal/raftlog"
	"github.com/drover-kv/drover/internal/storage"
	"github.com/drover-kv/drover/internal/store"
)

// errStuck ends the process, since parts of the last life may still be running.
var errStuck = errors.New("could not close its files in time; the disk may have stalled")

// Run runs a node until ctx ends, when it hands over its leaderships and returns
// nil, or until it cannot go on. It sets the process's memory limits.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.validate(); err != nil {
		return err
	}
	dir, err := identity.Open(cfg.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()

	var governor sync.WaitGroup
	defer governor.Wait()
	governing, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	governor.Go(func() { governHeap(governing, newBudget(cfg.Memory)) })

	for {
		err := live(ctx, cfg, dir)
		if err == nil {
			return nil
		}
		if err := recoverFrom(ctx, cfg, dir, err); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// recoverFrom returns nil if another life can follow one that ended in cause.
func recoverFrom(ctx context.Context, cfg Config, dir *identity.Dir, cause error) error {
	id := dir.Identity()
	switch {
	case untrustworthy(cause) && id.Node != 0:
		cfg.Log.Error("retiring this store: its files will be set aside, and it will join as a new one",
			"node", id.Node, "reason", cause)
		if err := dir.Retire(errors.Is(cause, errTwin)); err != nil {
			return fmt.Errorf("retire %v, because %w: %w", id.Node, cause, err)
		}
	case errors.Is(cause, syscall.ENOSPC) && !errors.Is(cause, errStuck):
		cfg.Log.Error("the disk is full, so this node has stopped; it will start again when there is room", "reason", cause)
		for room := (diskRoom{full: true}); room.full && sleep(ctx, time.Second); {
			room = room.measured(dir.Path())
		}
	default:
		return cause
	}
	if errors.Is(cause, errStuck) {
		return cause
	}
	return nil
}

// untrustworthy reports whether err shows that the store must never run again.
func untrustworthy(err error) bool {
	return errors.Is(err, identity.ErrOutdated) || errors.Is(err, identity.ErrDamaged) ||
		errors.Is(err, raftlog.ErrDamaged) || storage.IsDamaged(err) || errors.Is(err, store.ErrDamaged) ||
		errors.Is(err, control.ErrRetired)
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
