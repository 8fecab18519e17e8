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
	cores     []int
	took, cpu time.Duration
	written   int64         // Bytes, to disks.
	slowSync  time.Duration // The slowest that the probe saw meanwhile.
	output    []byte
	dir       string // What a failed job left.
	err       error
}

// schedule runs each job once, on cores that no other has meanwhile. A job that wants more cores than
// there are gets all. It calls ended once for each job, from the caller's goroutine.
func schedule(jobs []*job, cores []int, run func(*job, []int) result, ended func(result)) {
	waiting, free, diskBusy := byUrgency(jobs), slices.Clone(cores), false
	outcomes, results := map[*job]error{}, make(chan result, len(jobs))
	pending := func(j *job) bool { _, done := outcomes[j]; return !done }
	for range jobs {
		for i := 0; i < len(waiting); {
			j, need := waiting[i], min(waiting[i].cores, len(cores))
			if slices.ContainsFunc(j.after, pending) || j.disk && diskBusy {
				i++
				continue
			} else if need > len(free) {
				break // Narrower jobs must not pass it, or it would wait until they have all run.
			}
			given := slices.Clone(free[:need])
			waiting, free, diskBusy = slices.Delete(waiting, i, i+1), free[need:], diskBusy || j.disk
			if failed := slices.IndexFunc(j.after, func(e *job) bool { return outcomes[e] != nil }); failed >= 0 {
				results <- result{job: j, cores: given, err: fmt.Errorf("%w, for lack of %s", errNotRun, j.after[failed].name)}
			} else {
				go func() { results <- run(j, given) }()
			}
		}
		r := <-results
		outcomes[r.job], diskBusy = r.err, diskBusy && !r.job.disk
		free = append(free, r.cores...)
		slices.Sort(free)
		ended(r)
	}
}

// byUrgency puts first the jobs that begin the longest stretch of work that cannot run side by side:
// a job and those that come after it, or all the jobs that take turns at the disk.
func byUrgency(jobs []*job) []*job {
	var diskTime time.Duration
	for _, j := range jobs {
		if j.disk {
			diskTime += j.expected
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
