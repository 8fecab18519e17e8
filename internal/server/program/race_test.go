package program

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

const commitTakes = 20 * time.Millisecond

// A totalNode holds one value, whatever the key. Its cluster has no claims yet: see before.go.
type totalNode struct {
	slowNode

	mu      sync.Mutex
	total   []byte
	commits int
}

func (*totalNode) ClusterVersion() version.Version { return version.Previous }

func (n *totalNode) Start(_ wire.Request, _ time.Duration, done func(wire.Response, error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	done(wire.Response{Value: n.total}, nil)
}

func (n *totalNode) Submit(req *wire.Request, done func(wire.Response)) {
	t := wire.ReadTransaction(codec.NewReader(req.Value))
	time.AfterFunc(commitTakes, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.commits++
		if len(t.Conditions) > 0 && !bytes.Equal(t.Conditions[0].Value, n.total) {
			done(wire.Response{Code: wire.No})
			return
		} else if len(t.Steps) > 1 {
			n.total = t.Steps[1].Value
		}
		n.slowNode.Submit(req, done)
	})
}

// runAtOnce has programs with first keys of their own each take a step on the total.
func (n *totalNode) runAtOnce(t *testing.T, programs int, step wire.Step) {
	step.Key = []byte("total")
	r := NewRunner(n, func(_ []byte, keys *Keys) ([]byte, error) {
		_, err := keys.Take(step)
		return []byte("done"), err
	}, 1<<20)
	var open sync.WaitGroup
	for i := range programs {
		req := (&Program{Keys: [][]byte{fmt.Append(nil, i), step.Key}}).Request()
		req.Deadline = clock.Now().Add(2500 * time.Millisecond)
		open.Add(1)
		r.Run(&req, func(resp wire.Response) {
			if resp.Code != wire.OK {
				t.Errorf("program %d got %v %q", i, resp.Code, resp.Detail)
			}
			open.Done()
		})
	}
	open.Wait()
}

func TestProgramsThatChangeALaterKeyTakeTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const programs = 30
		n := new(totalNode)
		n.runAtOnce(t, programs, wire.Step{Op: wire.Append, Value: []byte("x")})
		if len(n.total) != programs || n.commits >= 2*programs {
			t.Errorf("%d programs have applied, after %d runs", len(n.total), n.commits)
		}
	})
}

func TestProgramsThatOnlyReadALaterKeyDoNotQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, began := new(totalNode), time.Now()
		time.AfterFunc(commitTakes/2, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.total = []byte("changed")
		})
		n.runAtOnce(t, 30, wire.Step{Op: wire.Get})
		if took := time.Since(began); took != 2*commitTakes {
			t.Errorf("they took %v", took)
		}
	})
}

// raceAheadOfAnother runs a program that loses so many races for the total, and behind it one that has only its first key.
// It returns how they have ended, in order.
func raceAheadOfAnother(losses int) (ends []string) {
	n, first, total := new(totalNode), []byte("first"), []byte("total")
	r := NewRunner(n, func(code []byte, keys *Keys) (_ []byte, err error) {
		if string(code) == "racer" {
			_, err = keys.Take(wire.Step{Op: wire.Append, Key: total, Value: []byte("x")})
			losses--
			if losses >= 0 {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.total = fmt.Append(nil, losses)
			}
		}
		return []byte("done"), err
	}, 1<<20)
	ended := make(chan string)
	for _, p := range []Program{{Code: []byte("racer"), Keys: [][]byte{first, total}}, {Code: []byte("other"), Keys: [][]byte{first}}} {
		req := p.Request()
		req.Deadline = clock.Now().Add(2500 * time.Millisecond)
		r.Run(&req, func(resp wire.Response) { ended <- fmt.Sprintf("%s ok=%v", p.Code, resp.Code == wire.OK) })
	}
	return []string{<-ended, <-ended}
}

func TestAProgramKeepsItsTurnOnABusyFirstKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if ends := raceAheadOfAnother(3); !slices.Equal(ends, []string{"racer ok=true", "other ok=true"}) {
			t.Errorf("they have ended as %q", ends)
		}
	})
}

// It may fail those behind it too. But all are answered while their senders can still take that for a refusal.
func TestAProgramThatKeepsLosingIsRefusedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		if ends := raceAheadOfAnother(1000); ends[0] != "racer ok=false" || time.Since(began) > 2*time.Second {
			t.Errorf("they have ended as %q, after %v", ends, time.Since(began))
		}
	})
}
