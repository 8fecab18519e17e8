package bench

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/api"
)

// A scriptedCluster is even in its ranges, and has the status that a test says.
type scriptedCluster struct {
	api.Cluster
	began  time.Time
	script func(at time.Duration, s *api.Status)
}

func (c scriptedCluster) Status(context.Context) (s api.Status, _ error) {
	s.Nodes, _ = evenCluster(5, 100)
	c.script(time.Since(c.began), &s)
	return s, nil
}

func (c scriptedCluster) Ranges(context.Context, api.RangeQuery) ([]api.Range, error) {
	_, list := evenCluster(5, 100)
	return list, nil
}

func timeToEven(t *testing.T, script func(time.Duration, *api.Status)) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		c := scriptedCluster{began: time.Now(), script: script}
		w := &watcher{monitor: startMonitor(t.Context(), func(Frame) {}), admin: c}
		defer w.stop()
		var v view
		v, _, err = w.awaitEven(t.Context(), goal{live: 5, Timing: Timing{Patience: 5 * time.Minute, Hold: time.Minute}})
		took = v.at.Sub(c.began)
	})
	return took, err
}

func TestAMoveDuringTheHoldRestartsIt(t *testing.T) {
	took, err := timeToEven(t, func(at time.Duration, s *api.Status) {
		if at < 10*time.Second {
			s.Moves.Running = 1
		}
		if at > 50*time.Second {
			s.Moves.Done = 1 // Too quick to be seen running.
		}
	})
	if err != nil || took < 50*time.Second || took > 52*time.Second {
		t.Errorf("even after %v: %v", took, err)
	}
}

func TestTheClustersOwnWordIsNotEnough(t *testing.T) {
	_, err := timeToEven(t, func(_ time.Duration, s *api.Status) { s.Even, s.Nodes[0].Garbage = true, 1 })
	if _, uneven := errors.AsType[*unevenError](err); !uneven {
		t.Errorf("got %v", err)
	}
}
