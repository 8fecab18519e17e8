package e2e

import (
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The leader is paused amid GETDELs, and the node that must help to replace it gets no CPU until their time is up.
// No server can both remove a value and be sure that its reply arrives. But it must say UNKNOWN for each value that nobody got.
func TestAGetDelWhoseLeaderIsPausedLosesNoValueUnannounced(t *testing.T) {
	needsCores(t, 2)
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
	var taken, failed sync.Map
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
				taken.Store(job, true)
			}
		})
	}
	running.Wait()
	leader.Resume()
	third.Resume()
	c.wait()

	left := c.contents()
	for job := range jobs {
		_, got := taken.Load(job)
		err, _ := failed.Load(job)
		if err, ok := err.(error); ok && redis.HasErrorPrefix(err, "UNKNOWN") {
			continue
		}
		if got == (left[job] != "") {
			t.Errorf("job %s was returned: %v; it is left: %v; its error is %v", job, got, left[job] != "", err)
		}
	}
}
