// Package pace chooses the rate of snapshot pacing: how fast a node may send and receive
// snapshots. Package flow enforces that rate.
//
// A node that serves clients moves data at a steady, moderate pace, which is the same on
// every node. It goes faster only while it has few clients to disturb. It goes slower only
// while a queue stands at something that snapshots use in bulk: the disk, the network or
// the storage engine. Slow requests alone never slow the moves. Their cause is usually
// a lack of cores, which fewer moves would not cure, and which adding nodes is meant to end.
//
// A Controller is pure. Its caller passes a Window to Step once in each Period, and the pace is a
// function of the last few windows. It learns no baseline, so nothing in a node's past can
// hold the pace down or let it run away. See journal/decisions/pacing.md.
package pace
