package program

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

const roundTrip = 2 * time.Millisecond

// A raceNode has a range for each first letter, of which that of "x" is lost. It tests conditions and grants claims as leaders do, but none lapses.
type raceNode struct {
	slowNode
	cluster version.Version

	mu                   sync.Mutex
	values               map[string][]byte
	claims               intent.Claims
	numbers              intent.Turns
	reads, asks, commits int
}

func newRaceNode() *raceNode { return &raceNode{cluster: version.Binary, values: map[string][]byte{}} }

func (n *raceNode) ClusterVersion() version.Version { return n.cluster }

func (*raceNode) SpanOf(key []byte) ranges.Span {
	return ranges.Span{Start: string(key[:1]), End: string(key[0] + 1)}
}

// settle waits for the calls that are still under way, such as the end of a turn.
func (n *raceNode) settle() {
	time.Sleep(3 * time.Second)
	synctest.Wait()
}

func isLost(key []byte) bool { return key[0] == 'x' }

func (n *raceNode) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if isLost(req.Key) {
		time.AfterFunc(timeout, func() { done(wire.Response{}, context.DeadlineExceeded) })
	} else {
		time.AfterFunc(roundTrip, func() { done(n.serve(&req), nil) })
	}
}

func (n *raceNode) serve(req *wire.Request) (resp wire.Response) {
	n.mu.Lock()
	defer n.mu.Unlock()
	m, _ := intent.DecodeClaim(req.Value)
	switch req.Op {
	case wire.EndTurn:
		n.claims.End(m.Turn)
	case wire.Claim:
		n.asks, resp.Number = n.asks+1, int64(n.numbers.See(m.Turn))
		if n.claims.MustWait(m, func([]byte) bool { return false }) {
			resp.Code, m.Keys = wire.No, nil
		}
		for _, u := range m.Keys {
			n.claims.Grant(m.Turn, u)
		}
	default:
		n.reads, resp.Value = n.reads+1, n.values[string(req.Key)]
		if resp.Value == nil {
			resp.Code = wire.No
		}
	}
	return resp
}

func (n *raceNode) Submit(req *wire.Request, done func(wire.Response)) {
	t := wire.ReadTransaction(codec.NewReader(req.Value))
	if slices.ContainsFunc(slices.Collect(t.Keys()), isLost) {
		time.AfterFunc(2*time.Second, func() { done(wire.Response{Code: wire.Locked}) })
		return
	}
	resp := n.commit(&t)
	time.AfterFunc(roundTrip, func() { done(resp) })
}

func (n *raceNode) commit(t *wire.Transaction) wire.Response {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.commits++
	if n.claims.BarsAny(t) {
		return intent.ClaimRefusal()
	}
	for i, c := range t.Conditions {
		value, found := n.values[string(c.Key)]
		if now := wire.Holding(c.Key, value, found); c.Test != now.Test || !bytes.Equal(c.Value, now.Value) {
			return wire.Response{Code: wire.No, Number: int64(i)}
		}
	}
	for _, s := range t.Steps[1:] {
		n.values[string(s.Key)] = s.Value
	}
	return wire.Response{Value: wire.AppendOutcome(nil, 0, wire.Outcome{Value: t.Steps[0].Value})}
}

// obey takes a step for each word: +k counts in k, ?k reads it, =k replaces it, >k reads the key that k names, and a duration passes.
// The reply has what it has read.
func obey(code []byte, keys *Keys) (reply []byte, err error) {
	reply = []byte("ok")
	for _, word := range bytes.Fields(code) {
		step := wire.Step{Op: wire.Get, Key: word[1:]}
		switch word[0] {
		case '+':
			step.Op, step.Delta = wire.Increment, 1
		case '=':
			step.Op, step.Value = wire.Put, []byte("set")
		case '>':
			var name wire.Outcome
			name, err = keys.Take(step)
			step.Key = slices.Concat(word[1:2], name.Value)
		case '?':
		default:
			pause, _ := time.ParseDuration(string(word))
			time.Sleep(pause)
			continue
		}
		var seen wire.Outcome
		if err == nil {
			seen, err = keys.Take(step)
		}
		if err == ErrTooLarge {
			keys.Discard()
			return []byte("too large"), nil
		} else if err != nil {
			return nil, err
		}
		reply = append(reply, seen.Value[:min(len(seen.Value), 8)]...)
	}
	return reply, nil
}

var serial atomic.Uint64

// call runs a program of obey, which declares only the key of its first word.
func call(r *Runner, code string) wire.Response {
	req, answer := (&Program{Code: []byte(code), Keys: [][]byte{[]byte(strings.Fields(code)[0][1:])}}).Request(), make(chan wire.Response, 1)
	req.Deadline, req.ID.Seq = clock.Now().Add(2500*time.Millisecond), serial.Add(1)
	r.Run(&req, func(resp wire.Response) { answer <- resp })
	return <-answer
}

// race has a client repeat each program for 5 s, on one of three nodes. It returns how often each has committed, and the longest that any took.
func (n *raceNode) race(t *testing.T, programs ...string) (commits []int, longest time.Duration) {
	runners := []*Runner{NewRunner(n, obey, 1<<20), NewRunner(n, obey, 1<<20), NewRunner(n, obey, 1<<20)}
	commits, took, end := make([]int, len(programs)), make([]time.Duration, len(programs)), time.Now().Add(5*time.Second)
	var clients sync.WaitGroup
	for i, code := range programs {
		clients.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				if resp := call(runners[code[1]%3], code); resp.Code == wire.OK {
					commits[i]++
				} else if !strings.Contains(code, "x") {
					t.Errorf("%.40q got %v %q", code, resp.Code, resp.Detail)
				}
				if !strings.Contains(code, "x") {
					took[i] = max(took[i], time.Since(began))
				}
			}
		})
	}
	clients.Wait()
	n.settle()
	for _, r := range runners {
		if r.bytes.Load() != 0 || n.claims.Bytes() != 0 {
			t.Errorf("%d bytes are still reserved, and %d claimed", r.bytes.Load(), n.claims.Bytes())
		}
	}
	return commits, slices.Max(took)
}

func numbered(n int, format string) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf(format, i))
	}
	return all
}

func TestEveryProgramEndsInBoundedTime(t *testing.T) {
	for name, programs := range map[string][]string{
		"a slow one beside quick ones":   {"+a +total 100ms", "+total", "+total", "+b +total"},
		"one that only reads a busy key": {"+a ?total 100ms", "+total", "+total"},
		"two busy keys":                  {"+a +total 10ms", "+a", "+a", "+total", "+total"},
		"keys in all orders":             {"+a +b +c +total", "+b +c +total +a", "+c +b +a +total", "+total +a"},
		"many first keys":                slices.Concat(numbered(10, "+a%d +total"), numbered(10, "+b%d +total"), numbered(10, "+c%d +total")),
		"a long batch of far keys":       {"+a +total " + strings.Join(numbered(1000, "+f%d"), " "), "+total"},
	} {
		bubble.Test(t, func(t *testing.T) {
			n, sum := newRaceNode(), 0
			commits, longest := n.race(t, programs...)
			for i, code := range programs {
				sum += commits[i] * strings.Count(code, "+total")
			}
			if total := string(n.values["total"]); longest > 600*time.Millisecond || total != fmt.Sprint(sum) {
				t.Errorf("%s: one took %v. The total is %s, after %v commits", name, longest, total, commits)
			}
		})
	}
}

func TestALongRunRenewsItsClaims(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newRaceNode()
		n.claims.Grant(1, intent.Use{Key: []byte("a")})
		time.AfterFunc(roundTrip*3/2, func() { n.serve(&wire.Request{Op: wire.EndTurn, Value: []byte{1}}) })
		resp := call(NewRunner(n, func(code []byte, keys *Keys) ([]byte, error) {
			time.Sleep(time.Duration(keys.RacesLost()) * 1500 * time.Millisecond)
			return obey(code, keys)
		}, 1<<20), "+a")
		n.settle()
		if resp.Code != wire.OK || n.asks != 5 || n.claims.Bytes() != 0 {
			t.Errorf("it got %v after %d claims, and has left %d bytes of them", resp.Code, n.asks, n.claims.Bytes())
		}
	})
}

// Blind writes that came during its turn commit beside each run that loses.
func TestATurnLastsUntilItsFirstProgramHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r *Runner
		n := newRaceNode()
		r = NewRunner(n, func(code []byte, keys *Keys) ([]byte, error) {
			reply, err := obey(code, keys)
			if len(code) > 2 && keys.RacesLost() < 4 {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.values["a2"] = fmt.Append(nil, 10+keys.RacesLost())
				for range 3 {
					go call(r, "=a")
				}
			}
			return reply, err
		}, 1<<20)
		if resp := call(r, "=a +a2"); resp.Code != wire.OK {
			t.Errorf("it got %v %q", resp.Code, resp.Detail)
		}
		n.settle()
	})
}

func TestTurnsShareAKeyThatTheyOnlyRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newRaceNode()
		n.claims.Grant(1, intent.Use{Key: []byte("setting")})
		time.AfterFunc(50*time.Millisecond, func() { call(NewRunner(n, obey, 1<<20), "+total") })
		resp := call(NewRunner(n, obey, 1<<20), "+a +total ?setting 100ms")
		n.settle()
		if resp.Code != wire.OK || n.asks == 0 {
			t.Errorf("it got %v %q, after %d claims", resp.Code, resp.Detail, n.asks)
		}
	})
}

func TestNothingIsClaimedWithoutARaceOrBeforeTheUpgradeIsFinished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		calm, old := newRaceNode(), newRaceNode()
		old.cluster = version.Previous
		calm.race(t, "+a +a2", "+a", "+b")
		r := NewRunner(old, obey, 1<<20)
		time.AfterFunc(50*time.Millisecond, func() { call(r, "+total") })
		call(r, "+a ?total 100ms")
		old.settle()
		if calm.asks+old.asks != 0 || old.commits != 3 {
			t.Errorf("they have made %d and %d claims, and the latter %d commits", calm.asks, old.asks, old.commits)
		}
	})
}

func TestAWriteToALostRangeHoldsUpNoQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if commits, longest := newRaceNode().race(t, "+a =x", "+a =x", "+a"); longest > 2*maxQueuedRead {
			t.Errorf("a program on the same first key took %v. They have committed %v times", longest, commits)
		}
	})
}

func TestARunThatHasScoutedNeverCommits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const keys = 1000
		n := newRaceNode()
		for i := range keys {
			n.values[fmt.Sprint("f", i)], n.values[fmt.Sprint("f-", i)] = fmt.Append(nil, "-", i), []byte("v")
		}
		r, began := NewRunner(n, obey, 1<<20), time.Now()
		resp := call(r, "+a "+strings.Join(numbered(keys, ">f%d"), " "))
		if string(resp.Value) != "ok"+strings.Repeat("v", keys) || n.commits != 1 || string(n.values["a"]) != "1" {
			t.Errorf("it got %v %q %.40q, after %d commits", resp.Code, resp.Detail, resp.Value, n.commits)
		}
		if took := time.Since(began); took > 200*time.Millisecond || n.reads > 2*keys+2 {
			t.Errorf("it took %v, and %d reads", took, n.reads)
		}
	})
}

// Its first run has used a long value, which the next does not need beside another.
func TestAStaleFootprintMakesNoProgramTooLarge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, long := newRaceNode(), bytes.Repeat([]byte("v"), 300<<10)
		n.values["f"], n.values["f1"], n.values["f2"] = []byte("1"), long, long
		time.AfterFunc(50*time.Millisecond, func() { call(NewRunner(n, obey, 1<<20), "+f") })
		if resp := call(NewRunner(n, obey, 1<<20), "+a >f 100ms"); string(resp.Value) != "okvvvvvvvv" {
			t.Errorf("it got %v %q %q", resp.Code, resp.Detail, resp.Value)
		}
		n.settle()
	})
}
