package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// Each Redis port has a producer, and a worker for each of two queues. From one they pop, and from the other they move jobs to a list in another range.
// Only a pop that has had no answer may lose a job.
const (
	poppedQueue, movedQueue, doneList = "t1:popped", "t3:moved", "t5:done"

	jobSpacing = 200 * time.Millisecond
)

// A jobRecord is what clients know of one queue.
type jobRecord struct {
	pushed  map[string]lincheck.Outcome
	found   []string // Popped, or left in a list at the end.
	inDoubt int      // Pops.
}

type queues struct {
	mu            sync.Mutex
	popped, moved jobRecord
}

func (l *load) startQueues(ctx, running context.Context) {
	q := &l.queues
	q.popped.pushed, q.moved.pushed = map[string]lincheck.Outcome{}, map[string]lincheck.Outcome{}
	repeat := func(step func(n int)) {
		l.tasks.Go(func() {
			for n := 0; clock.Sleep(running, rand.N(2*jobSpacing)); n++ {
				step(n)
			}
		})
	}
	for i, d := range l.redis {
		repeat(func(n int) {
			key, record, job, outcome := poppedQueue, &q.popped, fmt.Sprintf("%d.%d", i, n), lincheck.Answered
			if n%2 == 1 {
				key, record = movedQueue, &q.moved
			}
			if err := d.RPush(ctx, key, expand(job)).Err(); err != nil {
				outcome, _ = d.outcome(err)
			}
			q.mu.Lock()
			defer q.mu.Unlock()
			record.pushed[job] = outcome
		})
		repeat(func(int) { d.BLMove(ctx, movedQueue, doneList, "LEFT", "RIGHT", time.Second) })
		repeat(func(int) {
			got, err := d.BLPop(ctx, time.Second, poppedQueue).Result()
			q.mu.Lock()
			defer q.mu.Unlock()
			if err == nil {
				q.popped.found = append(q.popped.found, shorten(got[1]))
			} else if outcome, _ := d.outcome(err); outcome == lincheck.Unknown && !errors.Is(err, redis.Nil) {
				q.popped.inDoubt++
			}
		})
	}
}

func (r *run) judgeQueues(ctx context.Context) {
	q := &r.load.queues
	for _, list := range []struct {
		key    string
		record *jobRecord
	}{{poppedQueue, &q.popped}, {movedQueue, &q.moved}, {doneList, &q.moved}} {
		jobs, err := r.readList(ctx, list.key)
		if err != nil {
			r.violate(KeepsJobs, 0, "not checked: %q cannot be read: %v", list.key, err)
			return
		}
		list.record.found = append(list.record.found, jobs...)
	}
	for key, record := range map[string]*jobRecord{poppedQueue: &q.popped, movedQueue: &q.moved} {
		r.result.Jobs += len(record.found)
		if fault := record.check(); fault != "" {
			r.violate(KeepsJobs, 0, "%q: %s", key, fault)
		}
	}
}

// readList reads one that nobody changes, in pieces.
func (r *run) readList(ctx context.Context, key string) (jobs []string, _ error) {
	const piece = 1000
	for began := r.now(); ; {
		more, err := r.load.redis[rand.IntN(slots)].LRange(ctx, key, int64(len(jobs)), int64(len(jobs)+piece-1)).Result()
		for _, job := range more {
			jobs = append(jobs, shorten(job))
		}
		if err == nil && len(more) < piece || err != nil && (r.now()-began > healTime || !clock.Sleep(ctx, jobSpacing)) {
			return jobs, err
		}
	}
}

func (j *jobRecord) check() (fault string) {
	missing := maps.Clone(j.pushed)
	for _, job := range j.found {
		if outcome, open := missing[job]; !open || outcome == lincheck.NotApplied {
			return "job " + job + " is there twice, or was refused"
		}
		delete(missing, job)
	}
	maps.DeleteFunc(missing, func(_ string, outcome lincheck.Outcome) bool { return outcome != lincheck.Answered })
	if len(missing) > j.inDoubt {
		return fmt.Sprintf("%d confirmed jobs are lost, such as %s, and only %d pops had no answer", len(missing), slices.Min(slices.Collect(maps.Keys(missing))), j.inDoubt)
	}
	return ""
}
