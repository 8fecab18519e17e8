package control

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// clusterVersion is what this node knows of its cluster's version.
//
// Invariants, which TestTheVersionRisesOnlyOnceItIsDurable checks:
//  1. current only rises, and never above version.Binary.
//  2. Config.RecordVersion has made current durable.
type clusterVersion struct {
	mu      sync.Mutex // Held while current is raised.
	current atomic.Uint32
	tooOld  atomic.Pointer[error] // Set once the cluster is known to be ahead of this binary.
}

// ClusterVersion returns the cluster's version, as far as this node has heard, or zero if it has never had a cluster. It never blocks.
func (a *Agent) ClusterVersion() version.Version { return version.Version(a.version.current.Load()) }

// LearnVersion takes in that the cluster has reached version v, and may wait for the disk. If this
// binary is too old for that, it returns a version.TooOldError, and so does Run.
func (a *Agent) LearnVersion(v version.Version) error {
	if err := a.checkBinary(v); err != nil || v <= a.ClusterVersion() {
		return err
	}
	a.version.mu.Lock()
	defer a.version.mu.Unlock()
	if v <= a.ClusterVersion() {
		return nil
	}
	if err := a.cfg.RecordVersion(v); err != nil {
		return err
	}
	a.version.current.Store(uint32(v))
	a.cfg.Log.Info("the cluster's version has risen", "version", v)
	if a.ready() == nil {
		a.host.AdoptVersion()
	}
	return nil
}

// checkBinary has Run end if this binary is too old for a cluster that has reached version v.
func (a *Agent) checkBinary(v version.Version) error {
	err := v.Admit(version.Binary)
	if err != nil {
		a.version.tooOld.Store(&err)
		a.members.changed.Raise()
	}
	return err
}

// markDirectory is this node's part in finishing an upgrade: see Operator.FinishUpgrade.
func (a *Agent) markDirectory(_ context.Context, v version.Version) (rpc.None, error) {
	if err := v.Admit(version.Binary); err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, a.cfg.MarkDirectory(v)
}
