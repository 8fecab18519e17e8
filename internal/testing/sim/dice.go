package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// dice are a run's only source of chance.
type dice struct {
	*rand.Rand
	seed uint64
}

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)), seed} }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// between draws evenly on a logarithmic scale, so that every order of magnitude
// gets its turn.
func (d dice) between(lo, hi time.Duration) time.Duration {
	return time.Duration(float64(lo) * math.Pow(float64(hi)/float64(lo), d.Float64()))
}

// around draws from half of mean to one and a half times it.
func (d dice) around(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(d.Int64N(int64(mean)+1))
}

// sometimes returns zero or, in the given share of runs, one of values.
func sometimes[T any](d dice, share float64, values ...T) (v T) {
	if d.chance(share) {
		return pick(d, values)
	}
	return v
}

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

func oneOf[T any](d dice, from ...T) T { return pick(d, from) }

// subset keeps each item with probability p, and at least one.
func subset[T any](d dice, from []T, p float64) (kept []T) {
	for _, item := range from {
		if d.chance(p) {
			kept = append(kept, item)
		}
	}
	if kept == nil {
		return []T{pick(d, from)}
	}
	return kept
}
