package api

import (
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// An Upgrade says how far a rolling upgrade has got.
type Upgrade struct {
	Version version.Version `json:"version"` // The cluster's.
	// Target is the newest version of any node, which finishing would give the cluster. It equals
	// Version when no upgrade is under way.
	Target version.Version `json:"target"`
	// Blocked says why the upgrade cannot be finished yet; empty if it can, or if there is none.
	Blocked string        `json:"blocked,omitempty"`
	Nodes   []NodeVersion `json:"nodes"` // By ID, without those that are removed.
}

// A NodeVersion is the version that a node runs or, if it does not answer, last ran.
type NodeVersion struct {
	ID      ranges.NodeID   `json:"id"`
	Addr    string          `json:"addr"`
	Version version.Version `json:"version"`
	Answers bool            `json:"answers"`
}

type finishResult struct {
	Version version.Version `json:"version"`
}
