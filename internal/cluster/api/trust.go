package api

import "github.com/drover-kv/drover/internal/base/ranges"

// A TrustRequest vouches for a node's disk.
type TrustRequest struct {
	Node ranges.NodeID `json:"node"`
}

// Trusted is the outcome of Trust.
type Trusted struct {
	Node    ranges.NodeID `json:"node"`
	Doubted bool          `json:"doubted"` // Otherwise nothing has changed.
	Ranges  []WaitedRange `json:"ranges"`  // The system range first, and then by key.
}

// A WaitedRange is one in which a node did not vote, since its disk was in doubt.
type WaitedRange struct {
	ID    ranges.RangeID  `json:"id"`
	Start Key             `json:"start"`
	End   Key             `json:"end"`
	For   []ranges.NodeID `json:"for,omitempty"` // The voters that had not answered it.
}
