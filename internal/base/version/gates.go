package version

// Each format has a gate of its own, which is the cluster version from which nodes may write it.
const (
	// LinkCounts has heartbeats say how far the sender has got with the receiver's messages.
	LinkCounts = V0_3
)
