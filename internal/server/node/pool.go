package node

import (
	"runtime"
	"sync"
)

// yieldBacklog is the number of waiting jobs at which workers yield the processor, and how many they do together before that.
const yieldBacklog = 32

// A pool runs jobs that wait for the disk, in order, on goroutines that it
// starts as they are needed. Adding a job never blocks, so each caller must
// bound what it has outstanding.
type pool struct {
	mu      sync.Mutex
	ready   sync.Cond
	jobs    []func()
	idle    int // Workers that wait and have not been signalled.
	spare   int // Workers not yet started.
	awake   int // The others.
	limit   int // Of those. See confine.
	closed  bool
	running sync.WaitGroup
}

func newPool(workers int) *pool {
	p := &pool{spare: workers, limit: workers}
	p.ready.L = &p.mu
	return p
}

func (p *pool) add(job func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	p.jobs = append(p.jobs, job)
	p.recruit()
}

func (p *pool) recruit() {
	switch {
	case len(p.jobs) == 0 || p.awake >= p.limit || p.closed:
	case p.idle > 0:
		p.idle, p.awake = p.idle-1, p.awake+1
		p.ready.Signal()
	case p.spare > 0:
		p.spare, p.awake = p.spare-1, p.awake+1
		p.running.Go(p.work)
	}
}

// confine keeps a new pool to so many cores: further workers run only in place of those that waitsForDisk has
// been told of. Otherwise a backlog would make all runnable, and the loops would get no more time than any one of them.
func (p *pool) confine(cores int) *pool {
	p.limit = cores
	return p
}

// waitsForDisk is told by how many the reads at the disk have changed.
func (p *pool) waitsForDisk(delta int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit += delta
	p.recruit()
}

// waiting returns how many jobs have not begun.
func (p *pool) waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.jobs)
}

func (p *pool) work() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for unyielded := 0; !p.closed; {
		if len(p.jobs) == 0 || p.awake > p.limit {
			p.idle, p.awake = p.idle+1, p.awake-1
			p.ready.Wait()
			continue
		}
		job := p.jobs[0]
		p.jobs[0], p.jobs = nil, p.jobs[1:]
		unyielded++
		backlogged := len(p.jobs) >= yieldBacklog && unyielded*p.awake >= yieldBacklog
		p.mu.Unlock()
		job()
		if backlogged {
			// Go lets a goroutine that never blocks run for 10 ms. The loop and the
			// log's sync would wait that long for each worker, at each step of a write.
			runtime.Gosched()
			unyielded = 0
		}
		p.mu.Lock()
	}
}

// close drops the jobs that have not begun, and waits for the others.
func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.ready.Broadcast()
	p.mu.Unlock()
	p.running.Wait()
}
