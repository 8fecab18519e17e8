// Package sizes guesses how long a value will be from those before it. Work must be admitted before its values
// have been read, and every stage that needs their lengths for that has a [Guess].
package sizes

import "sync/atomic"

// memory is about how many of the latest values count.
const memory = 8

// A Guess follows the lengths of some values. The zero Guess has seen none. Any goroutine may use it: it may lose
// an update to a race, which a guess can afford.
type Guess struct {
	usual, most atomic.Int32
	known       atomic.Int32 // How much of the caller's first guess has been forgotten, in parts of whole.
}

const whole = 1 << 20

// See takes in a value of so many bytes.
func (g *Guess) See(bytes int) {
	usual := g.usual.Load()
	set(&g.usual, usual+(int32(bytes)-usual)/memory)
	set(&g.most, max(int32(bytes), fade(g.most.Load())))
	set(&g.known, whole-fade(whole-g.known.Load()))
}

func fade(n int32) int32 { return n - (n+memory-1)/memory }

// set spares other cores' caches a store that changes nothing.
func set(n *atomic.Int32, to int32) {
	if n.Load() != to {
		n.Store(to)
	}
}

// Usual returns a moving average, which suits the cost of many calls. It begins at first.
func (g *Guess) Usual(first int) int { return int(g.usual.Load()) + g.left(first) }

// Most returns a falling maximum, which suits room that must suffice. It begins at first.
func (g *Guess) Most(first int) int { return max(int(g.most.Load()), g.left(first)) }

// Known reports whether it has seen any value.
func (g *Guess) Known() bool { return g.known.Load() != 0 }

func (g *Guess) left(first int) int { return int(int64(first) * int64(whole-g.known.Load()) / whole) }
