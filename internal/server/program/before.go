package program

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/wire"
)

// This file serves only until version.Claims, when turn.go takes its place.

// follows has a job that has lost a race for another key wait in the queue of that one, if it may. It reports whether it does.
func (r *Runner) follows(j *job, taken ...[]*job) bool {
	key, raced := j.racedFor()
	if !raced || key == j.queue || !r.allUse(key, j.queue, taken...) {
		return false
	}
	j.queue, j.sent = key, wire.Transaction{}
	r.enqueue(j)
	return true
}

// racedFor returns the key whose change has failed j's latest run, if that would have changed it too. Of all such runs
// only one can win, so they had better take turns. Those that only read a key do not fail each other.
func (j *job) racedFor() (key string, raced bool) {
	t, place := j.sent, j.resp.Number
	if place < int64(len(j.Conditions)) || place >= int64(len(t.Conditions)) {
		return "", false
	}
	key = string(t.Conditions[place].Key)
	return key, slices.ContainsFunc(t.Steps, func(s wire.Step) bool { return s.Op != wire.Get && string(s.Key) == key })
}

// allUse reports whether every job of a queue declares key. Its goroutine has taken some of them.
// Only then may one leave for that key's queue: any other would run on, and it would have to win a race there too.
func (r *Runner) allUse(key, queue string, taken ...[]*job) bool {
	lacks := func(j *job) bool {
		return !slices.ContainsFunc(j.Keys, func(k []byte) bool { return string(k) == key })
	}
	r.mu.Lock()
	waiting := r.waiting[queue] // Others only append to it.
	r.mu.Unlock()
	return !slices.ContainsFunc(append(taken, waiting), func(jobs []*job) bool { return slices.ContainsFunc(jobs, lacks) })
}
