// Package pace chooses the rate of snapshot pacing: how fast a node may send and receive
// snapshots. Package flow enforces that rate.
//
// A node that serves clients gives moves a share of its cores, as far as its link and its disk have been
// seen to carry that. It goes faster only while it has few clients to disturb. It goes below Steady
// while a queue stands at something that snapshots use in bulk: the disk, the network or the storage engine.
// Loops that lag take back the share of the cores. Small snapshots are limited by their number too, which rises for as long as
// the voters of the moving ranges answer about as promptly as before. Lateness never takes it below the steady pace: adding nodes is meant to end that.
//
// A Controller is pure. Its caller passes a Window to Step once in each Period. It learns only how far
// above Steady it may go, so nothing in a node's past can make it crawl. See journal/decisions/pacing.md and haste.md.
package pace
