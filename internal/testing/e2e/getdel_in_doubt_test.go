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

// Here the client's own node leads, and has the entry in its log.
func TestAGetDelThatOutlastsAnOutageLosesNoValueUnannounced(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	c.store(dataset{"job": "work"})
	leader := c.leaderOf("job")
	db := redis.NewClient(&redis.Options{Addr: leader.RESP, MaxRetries: -1, ReadTimeout: hangTimeout})
	defer db.Close()
	eventually(t, func() error { return db.Set(t.Context(), "job", "work", 0).Err() })
	for _, n := range c.others(leader) {
		n.Pause()
	}
	err := db.GetDel(t.Context(), "job").Err()
	for _, n := range c.others(leader) {
		n.Resume()
	}
	c.wait()
	if gone := c.contents()["job"] == ""; !redis.HasErrorPrefix(err, "UNKNOWN") && (gone || !redis.HasErrorPrefix(err, "TRYAGAIN")) {
		t.Errorf("GETDEL got %v, and the value is gone: %v", err, gone)
	}
}
