package store

import "sync"

// valueReadsAtOnce bounds the memory of the reads that take the way of the loop. Each holds about a page of values, or one long
// one, from when a worker has fetched them until its shard's next turn. It also leaves most workers to the fetches that writes wait for.
const valueReadsAtOnce = 16

// valueReads are a node's calls of replica.Host.ReadValues. Shards may use them in parallel.
type valueReads struct {
	mu      sync.Mutex
	running int
	waiting []func()
}

func (h *host) ReadValues(work func() error, done func()) {
	reads := &h.store.values
	reads.start(func() {
		h.Read(work, func() {
			reads.end()
			done()
		})
	})
}

func (v *valueReads) start(read func()) {
	v.mu.Lock()
	if v.running == valueReadsAtOnce {
		v.waiting = append(v.waiting, read)
		v.mu.Unlock()
		return
	}
	v.running++
	v.mu.Unlock()
	read()
}

// end hands a read's place on to the next.
func (v *valueReads) end() {
	v.mu.Lock()
	if len(v.waiting) == 0 {
		v.running--
		v.mu.Unlock()
		return
	}
	next := v.waiting[0]
	v.waiting[0], v.waiting = nil, v.waiting[1:]
	v.mu.Unlock()
	next()
}
