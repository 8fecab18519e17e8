// Package pace decides how fast a node may move data.
//
// A Controller is pure: it is told what happened in each window and returns a
// rate. It has no target latency to tune. It learns what latency this node has
// when nothing moves, speeds up while latency stays near that, and backs off
// when it does not. See journal/pacing.md.
package pace
