// Package snapshot streams snapshots of ranges between nodes, and paces them so that they do not
// disturb clients.
//
// # Snapshot pacing
//
// Pacing has three parts:
//
//   - Package pace chooses the rate: see pace.Controller.Pace.
//   - Package flow enforces it with token buckets (flow.Budget), and limits how many
//     streams run at once (flow.Slots).
//   - pacing.go in this package feeds both with measurements and the time. Each chunk waits in
//     Manager.spend twice: at the receiver before it is granted, and at the sender before it is sent.
//
// # The protocol
//
// The sender makes an offer and waits. The receiver queues offers by priority, and accepts one
// when it has a free slot and room on its disk. Only then does the sender freeze its data. The
// receiver grants each chunk before it is sent.
//
//	sender                       receiver
//	offer                  →
//	                       ←     wait…, then accept, declined or refused
//	chunk…, end            ⇄     grant…
//	                       ←     installed, declined or refused
//
// A stream has no deadline. Instead, each end closes the connection once it has heard nothing
// for SilenceTimeout, and an end that is only held up sends "wait".
//
// # What it promises
//
// A snapshot reaches Store.Install only when it is complete, has passed its checksums and is
// durable. A stream that breaks leaves nothing in the engine. Until Close, each Offer ends in
// exactly one Store.SnapshotEnded.
//
// # What callers must do
//
// A node makes one Manager, passes incoming connections to Serve, and reports each sync of its
// Raft log to ObserveSync. It closes the Manager before the engine, and not on the event loop.
package snapshot
