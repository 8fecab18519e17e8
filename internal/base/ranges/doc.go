// Package ranges defines the types that nearly every other package uses: the IDs of nodes, ranges
// and replicas, spans of keys, a range's Descriptor, and the steps by which a move or a split
// changes one. It does no I/O and reads no clock. docs/internals/protocol.md teaches the steps of a move.
//
// Descriptors are immutable: each step returns a new one, of the next generation. Decoding
// checks a descriptor's invariants. Callers must not change a descriptor, and must pass on only
// those that have committed, since a receiver takes any descriptor as proof of what it says.
package ranges
