package program

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A flawedNode is a raceNode on which keys with "stuck" in them are never read, and those with "refused" fail at once.
type flawedNode struct{ *raceNode }

func (n flawedNode) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if strings.Contains(string(req.Key), "refused") {
		done(wire.Response{Code: wire.Locked}, nil)
		return
	} else if strings.Contains(string(req.Key), "stuck") {
		req.Key = []byte("x")
	}
	n.raceNode.Start(req, timeout, done)
}

// A getter reads keys for a program, which works for 5 µs on each. It keeps the first error.
type getter struct {
	keys *Keys
	err  error
}

func (g *getter) get(key ...any) string {
	var seen wire.Outcome
	time.Sleep(5 * time.Microsecond)
	if g.err == nil {
		seen, g.err = g.keys.Take(wire.Step{Op: wire.Get, Key: fmt.Append(nil, key...)})
	}
	return string(seen.Value)
}

// succeeds checks that a program commits within some time, and leaves nothing reserved.
func (n *raceNode) succeeds(t *testing.T, within time.Duration, program func(*getter)) {
	t.Helper()
	r, began := NewRunner(flawedNode{n}, func(_ []byte, keys *Keys) ([]byte, error) {
		g := &getter{keys: keys}
		program(g)
		return []byte("ok"), g.err
	}, 1<<30), time.Now()
	if resp := call(r, "?a"); resp.Code != wire.OK || time.Since(began) > within {
		t.Errorf("it got %v %q after %v, want an answer within %v", resp.Code, resp.Detail, time.Since(began), within)
	}
	n.settle()
	if r.bytes.Load() != 0 || r.awaited.Load() != 0 {
		t.Errorf("%d bytes are still reserved, and %d awaited", r.bytes.Load(), r.awaited.Load())
	}
}

func TestASearchForAKeyThatExistsEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stores, days = 5, 120
		n := newRaceNode()
		for store := range stores {
			n.values[fmt.Sprint("f", store, ":", days)] = []byte("7")
		}
		n.succeeds(t, stores*days*roundTrip, func(g *getter) {
			for store := range stores {
				for day := 0; g.get("f", store, ":", day) == "" && g.err == nil; day++ {
				}
			}
		})
		if n.reads > 3*stores*days {
			t.Errorf("it took %d reads", n.reads)
		}
	})
}

func TestScoutingInVainCostsLittle(t *testing.T) {
	const links = 750
	for name, c := range map[string]struct {
		work  time.Duration
		spins bool
	}{"a long start": {work: 200 * time.Millisecond}, "a missing key has it spin": {spins: true}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				n := newRaceNode()
				for i := range links {
					n.values[fmt.Sprint("f", i)] = fmt.Append(nil, i+1)
				}
				n.succeeds(t, c.work+links*roundTrip*9/8+maxSerialWait, func(g *getter) {
					time.Sleep(c.work)
					next := "0"
					for i := 0; i < links && next != ""; i++ {
						next = g.get("f", next)
					}
					for began := time.Now(); c.spins && next == "" && g.err == nil && time.Since(began) < 500*time.Millisecond; {
						time.Sleep(100 * time.Microsecond)
						g.err = g.keys.TakeTurn()
					}
				})
			})
		})
	}
}

func TestAProgramDoesNotDependOnKeysThatItOnlyScouted(t *testing.T) {
	for _, fallback := range []string{"x", "f-stuck", "g-refused"} {
		t.Run(fallback, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const keys = 400
				n := newRaceNode()
				for i := range keys {
					n.values[fmt.Sprint("f", i)] = []byte("1")
				}
				n.succeeds(t, keys*roundTrip/4, func(g *getter) {
					for i := range keys {
						if g.get("f", i) == "" {
							g.get(fallback, i)
						}
					}
				})
			})
		})
	}
}

// The key that its first run has used cannot be read by the time of its second, which needs another.
func TestAProgramDoesNotDependOnAStaleFootprint(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newRaceNode()
		n.values["f"] = []byte("1")
		r := NewRunner(&laterStuck{n, time.Now().Add(50 * time.Millisecond)}, obey, 1<<20)
		time.AfterFunc(50*time.Millisecond, func() { call(NewRunner(n, obey, 1<<20), "+f") })
		if resp := call(r, "+a >f 100ms"); resp.Code != wire.OK {
			t.Errorf("it got %v %q", resp.Code, resp.Detail)
		}
		n.settle()
	})
}

// A laterStuck is a raceNode that never answers a read of "f1" from some time on.
type laterStuck struct {
	*raceNode
	from time.Time
}

func (n *laterStuck) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	if req.Op == wire.Get && string(req.Key) == "f1" && time.Now().After(n.from) {
		req.Key = []byte("x")
	}
	n.raceNode.Start(req, timeout, done)
}
