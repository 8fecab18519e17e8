package chaos

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const (
	surgeCallers       = 50_000 // Of one Go client.
	surgePipelines     = 16     // To each Redis port.
	surgePipelineDepth = 500
)

// A surge is far more writes than the cluster can serve, from callers who retry at once. Each
// is conditional on a key that never exists, so it goes through the log and changes nothing.
// The surge excuses no silence: the run's other clients must be answered throughout.
type surge struct {
	answered, refused, unknown, applied atomic.Int64
}

func absentKey() string { return register(rand.IntN(registers)) + "?" }

func (r *run) surge(ctx context.Context, rng *rand.Rand) error { return r.surgeFor(ctx, spell(rng)) }

func (r *run) surgeFor(ctx context.Context, d time.Duration) error {
	began, before := r.now(), r.scene()
	r.note("a surge for %.1fs", d.Seconds())
	c, err := client.Dial(ctx, r.cluster.Addrs())
	if err != nil {
		return err
	}
	defer c.Close()

	var s surge
	var callers sync.WaitGroup
	running, stop := context.WithCancel(ctx)
	for range surgeCallers {
		callers.Go(func() { s.callNatively(running, nativeFrontend{c}) })
	}
	for _, at := range r.members() {
		frontend := newRedisFrontend(r.nodes[at].RESP)
		defer frontend.Close()
		for range surgePipelines {
			callers.Go(func() { s.pipeline(running, frontend) })
		}
	}
	err = r.pass(ctx, d)
	stop()
	err = cmp.Or(err, r.awaitCallers(ctx, &callers))

	r.note("the surge had %d answers, %d refusals and %d unknown outcomes", s.answered.Load(), s.refused.Load(), s.unknown.Load())
	if n := s.applied.Load(); n > 0 {
		r.violate(Linearizable, began, "%d writes found a key that was never written", n)
	}
	unsound := before.where(func(c condition) bool { return c.member && (!c.sound() || c.cutOff || c.leaving) })
	if len(unsound) > 0 || r.scene() != before {
		return err
	}
	r.result.SurgeWrites += int(s.answered.Load() + s.refused.Load() + s.unknown.Load())
	if n := s.unknown.Load(); n > 0 {
		r.violate(Sheds, began, "%d writes ended as unknown, with no fault but the surge", n)
	}
	return err
}

// awaitCallers goes on tending the nodes while the last calls end. A pipeline to a paused node ends
// only when that node is woken.
func (r *run) awaitCallers(ctx context.Context, callers *sync.WaitGroup) error {
	var ended atomic.Bool
	go func() {
		callers.Wait()
		ended.Store(true)
	}()
	_, err := r.await(ctx, healTime, ended.Load)
	callers.Wait()
	return err
}

func (s *surge) callNatively(running context.Context, frontend nativeFrontend) {
	for running.Err() == nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(running), requestTimeout)
		stored, err := frontend.PutIfPresent(ctx, []byte(absentKey()), nil)
		cancel()
		s.count(frontend, stored, err)
	}
}

func (s *surge) pipeline(running context.Context, frontend redisFrontend) {
	ctx := context.WithoutCancel(running)
	for running.Err() == nil {
		// A deep pipeline is read slowly, so the client must not give up on it.
		pipe := frontend.WithTimeout(healTime).Pipeline()
		for range surgePipelineDepth {
			pipe.Do(ctx, "SET", absentKey(), "", "XX")
		}
		commands, _ := pipe.Exec(ctx) // Each command has its own error.
		for _, command := range commands {
			if err := command.Err(); errors.Is(err, redis.Nil) {
				s.count(frontend, false, nil)
			} else {
				s.count(frontend, err == nil, err)
			}
		}
		clock.Sleep(running, burstInterval) // A node that is down refuses at once.
	}
}

func (s *surge) count(through frontend, stored bool, err error) {
	if stored {
		s.applied.Add(1)
	}
	if err == nil {
		s.answered.Add(1)
	} else if outcome, _ := through.outcome(err); outcome == lincheck.NotApplied {
		s.refused.Add(1)
	} else {
		s.unknown.Add(1)
	}
}
