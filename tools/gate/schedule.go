package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

var errNotRun = errors.New("not run")

type result struct {
	job       *job
	cores     []int // None for a job of the idle class.
	took, cpu time.Duration
	written   int64         // Bytes, to disks.
	slowSync  time.Duration // The slowest that the probe saw meanwhile.
	output    []byte
	dir       string // What a failed job left.
	uses      []use  // Of limits of time.
	err       error
}

// A capacity is what may run at once.
type capacity struct {
	cores     []int
	diskTurns int

	// idle is how many cores' worth of +idle jobs may run in the scheduler's idle class, on whichever core has nothing else to do.
	// With zero, they get cores of their own as other jobs do. So that they cannot starve, no other job gets the
	// last spare cores until they have all ended.
	idle, spare int
}

// capacityOf gives a small machine neither an idle class nor a second turn at the disk: one job may keep all of it busy for minutes.
// The figures are from journal/decisions/gate-of-14-minutes.md.
func capacityOf(cores []int, hasIdleClass bool) capacity {
	c := capacity{cores: cores, diskTurns: 1}
	if len(cores) >= 16 {
		c.diskTurns = 2
		if hasIdleClass {
			c.idle, c.spare = len(cores)*5/8, 2
		}
	}
	return c
}

func (c capacity) inIdleClass(j *job) bool { return j.idle && c.idle > 0 }

// A scheduler has what is left of a capacity.
type scheduler struct {
	capacity
	waiting  []*job
	outcomes map[*job]error

	free, kept []int // Cores that no job has; and the spare ones.
	writers    int   // Running jobs that have a turn at the disk.
	idling     int   // The cores that running jobs of the idle class have asked for.
	idleLeft   int   // Jobs of that class that have not ended.
}

func newScheduler(jobs []*job, c capacity) *scheduler {
	s := &scheduler{capacity: c, waiting: byUrgency(jobs, c.diskTurns), outcomes: map[*job]error{}, free: slices.Clone(c.cores)}
	for _, j := range jobs {
		if c.inIdleClass(j) {
			s.idleLeft++
		}
	}
	if last := len(c.cores) - c.spare; s.idleLeft > 0 {
		s.free, s.kept = slices.Clone(c.cores[:last]), c.cores[last:]
	}
	return s
}

// schedule runs each job once. It gives run cores that no other job has meanwhile, or none for a job of the idle class.
// A job that wants more cores than there are gets all. It calls ended once for each job, from the caller's goroutine.
func schedule(jobs []*job, c capacity, run func(*job, []int) result, ended func(result)) {
	s, results := newScheduler(jobs, c), make(chan result, len(jobs))
	for range jobs {
		for j, given := s.next(); j != nil; j, given = s.next() {
			if failed := slices.IndexFunc(j.after, func(e *job) bool { return s.outcomes[e] != nil }); failed >= 0 {
				results <- result{job: j, cores: given, err: fmt.Errorf("%w, for lack of %s", errNotRun, j.after[failed].name)}
			} else {
				go func() { results <- run(j, given) }()
			}
		}
		r := <-results
		s.end(r)
		ended(r)
	}
}

// predict returns how long schedule would take if each job took its recorded time.
func predict(jobs []*job, c capacity) (now time.Duration) {
	s := newScheduler(jobs, c)
	var running []result // Each one's took is when it ends.
	for range jobs {
		for j, given := s.next(); j != nil; j, given = s.next() {
			running = append(running, result{job: j, cores: given, took: now + j.expected})
		}
		slices.SortStableFunc(running, func(a, b result) int { return cmp.Compare(a.took, b.took) })
		s.end(running[0])
		now, running = running[0].took, running[1:]
	}
	return now
}

// next takes the most urgent job that can start, if there is one.
func (s *scheduler) next() (_ *job, given []int) {
	pending := func(j *job) bool { _, done := s.outcomes[j]; return !done }
	var coresFull, idleFull bool // Narrower jobs must not pass one that waits for room, or it would wait until they have all run.
	for i, j := range s.waiting {
		if slices.ContainsFunc(j.after, pending) || j.disk && s.writers == s.diskTurns {
			continue
		}
		if s.inIdleClass(j) {
			idleFull = idleFull || s.idling > 0 && s.idling+j.cores > max(s.idle, len(s.free)+len(s.kept))
			if idleFull {
				continue
			}
			s.idling += j.cores
		} else {
			need := min(j.cores, len(s.cores)-len(s.kept))
			coresFull = coresFull || need > len(s.free)
			if coresFull {
				continue
			}
			given, s.free = slices.Clone(s.free[:need]), s.free[need:]
		}
		if j.disk {
			s.writers++
		}
		s.waiting = slices.Delete(s.waiting, i, i+1)
		return j, given
	}
	return nil, nil
}

func (s *scheduler) end(r result) {
	s.outcomes[r.job], s.free = r.err, append(s.free, r.cores...)
	if r.job.disk {
		s.writers--
	}
	if s.inIdleClass(r.job) {
		s.idling -= r.job.cores
		s.idleLeft--
		if s.idleLeft == 0 {
			s.free, s.kept = append(s.free, s.kept...), nil
		}
	}
	slices.Sort(s.free)
}

// byUrgency puts first the jobs that begin the longest stretch of work that cannot run side by side:
// a job and those that come after it, or all the jobs that take turns at the disk.
func byUrgency(jobs []*job, diskTurns int) []*job {
	var diskTime time.Duration
	for _, j := range jobs {
		if j.disk {
			diskTime += j.expected / time.Duration(diskTurns)
		}
	}
	stretch := map[*job]time.Duration{}
	for _, j := range slices.Backward(jobs) {
		stretch[j] += j.expected
		if j.disk {
			stretch[j] = max(stretch[j], diskTime)
		}
		for _, earlier := range j.after {
			stretch[earlier] = max(stretch[earlier], stretch[j])
		}
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int {
		return cmp.Or(cmp.Compare(stretch[b], stretch[a]), cmp.Compare(b.expected, a.expected))
	})
}
