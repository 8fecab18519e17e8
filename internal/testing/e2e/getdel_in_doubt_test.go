package e2e

import (
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The leader is paused amid GETDELs, and the node that must help to replace it gets no CPU until their time is up.
func TestAGetDelWhoseLeaderIsPausedLosesNoValue(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "getdel-in-doubt-loses-its-value", "values are gone, and nobody got them") {
		return
	}
	const consumers, jobsEach = 64, 20
	c := start(t, localcluster.Options{})
	jobs := dataset{}
	for i := range consumers * jobsEach {
		jobs[strconv.Itoa(i)] = "job"
	}
	c.store(jobs)
	leader := c.leaderOf("0")
	door, third := c.others(leader)[0], c.others(leader)[1]
	db := redis.NewClient(&redis.Options{Addr: door.RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: consumers})
	defer db.Close()

	var running sync.WaitGroup
	var fault sync.Once
	var failed sync.Map
	for consumer := range consumers {
		running.Go(func() {
			for i := range jobsEach {
				if i == jobsEach/2 {
					fault.Do(func() {
						leader.Pause()
						third.Pause()
					})
				}
				job := strconv.Itoa(consumer*jobsEach + i)
				if err := db.GetDel(t.Context(), job).Err(); err != nil {
					failed.Store(job, err)
					return
				}
			}
		})
	}
	running.Wait()
	leader.Resume()
	third.Resume()
	c.wait()

	left, lost := c.contents(), 0
	for job, err := range failed.Range {
		switch {
		case left[job.(string)] != "":
		case redis.HasErrorPrefix(err.(error), "UNKNOWN"):
			lost++
		default:
			t.Fatalf("job %s is gone after %v", job, err)
		}
	}
	if lost > 0 {
		t.Errorf("%d values are gone, and nobody got them", lost)
	}
}
