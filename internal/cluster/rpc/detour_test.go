package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/net/effort"
)

const callWho Method[None, ranges.NodeID] = "who"

const callCount Method[None, int32] = "count"

// A mesh is four nodes whose links can be broken.
type mesh struct {
	nodes   [5]*Node // By ID.
	peers   [5]Peer
	broken  sync.Map     // A pair of IDs, to whether a dial hangs or is refused.
	counted atomic.Int32 // How many calls of callCount have been served.

	// intercept, if set, is asked about each call that reaches n4. It returns whether the caller gets no answer.
	intercept atomic.Pointer[func(*http.Request) (unanswered bool)]
}

func newMesh(t *testing.T) *mesh {
	m := new(mesh)
	for id := ranges.NodeID(1); id <= 4; id++ {
		n := NewNode(func(ctx context.Context, addr string) (net.Conn, error) {
			for _, to := range m.peers {
				if hangs, broken := m.broken.Load([2]ranges.NodeID{id, to.Node}); broken && to.Addr == addr {
					if hangs.(bool) {
						<-ctx.Done()
					}
					return nil, errors.New("the link is broken")
				}
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		})
		n.Identify(7, id)
		Handle(n, callWho, func(context.Context, None) (ranges.NodeID, error) { return id, nil })
		Handle(n, callCount, func(context.Context, None) (int32, error) { return m.counted.Add(1), nil })
		n.UseDetours(Detours{
			Probe: string(callWho), Peer: func(id ranges.NodeID) Peer { return m.peers[id] },
			Via: func() []ranges.NodeID { return []ranges.NodeID{2, 3, 4} },
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if intercept := m.intercept.Load(); id == 4 && intercept != nil && (*intercept)(r) {
				panic(http.ErrAbortHandler)
			}
			n.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		m.nodes[id], m.peers[id] = n, Peer{id, server.Listener.Addr().String()}
	}
	return m
}

// awaitWay calls n4 from n1 until that is answered by the given way.
func (m *mesh) awaitWay(t *testing.T, via ranges.NodeID) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		m.nodes[1].Close() // Only a dial meets a broken link.
		who, err := Call(t.Context(), m.nodes[1], m.peers[4], callWho, None{}, 5*time.Second)
		w, _ := m.nodes[1].ways.Load(ranges.NodeID(4))
		switch {
		case err == nil && who != 4:
			t.Fatalf("%v answered a call to n4", who)
		case err == nil && w.(*way).via() == via:
			return
		case time.Now().After(deadline):
			t.Fatalf("calls go through %v, and not %v: %v", w.(*way).via(), via, err)
		}
	}
}

func TestACallGoesRoundBrokenLinks(t *testing.T) {
	for name, hangs := range map[string]bool{"dropped": true, "refused": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t)
			m.broken.Store([2]ranges.NodeID{1, 4}, hangs)
			m.broken.Store([2]ranges.NodeID{1, 2}, hangs)
			m.awaitWay(t, 3)
			m.broken.Delete([2]ranges.NodeID{1, 2})
			m.broken.Store([2]ranges.NodeID{1, 3}, hangs)
			m.awaitWay(t, 2)
			m.broken.Clear()
			m.awaitWay(t, 0)
		})
	}
}

func TestACallIsPassedOnOnlyToItsAddressee(t *testing.T) {
	m := newMesh(t)
	if who, err := m.nodes[1].post(t.Context(), m.peers[4], 2, try{name: string(callWho), body: []byte("{}")}); err != nil {
		t.Fatalf("got %s, %v", who, err)
	}
	if who, err := m.nodes[1].post(t.Context(), Peer{4, m.peers[3].Addr}, 2, try{name: string(callWho), body: []byte("{}")}); err == nil {
		t.Errorf("%s answered a call to a wrong address", who)
	}
	m.nodes[1].Identify(8, 1)
	if who, err := m.nodes[1].post(t.Context(), m.peers[4], 2, try{name: string(callWho), body: []byte("{}")}); err == nil {
		t.Errorf("%s answered a call from another cluster", who)
	}
}

// breakAtFirstCount breaks the link from n1 to n4 just as a call of callCount has crossed it. The
// result yields that call, which n4 has served if served is set.
func (m *mesh) breakAtFirstCount(served bool) <-chan *http.Request {
	caught := make(chan *http.Request, 1)
	m.intercept.Store(new(func(r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, string(callCount)) {
			return false
		}
		m.intercept.Store(nil)
		m.broken.Store([2]ranges.NodeID{1, 4}, false)
		m.nodes[1].Close()
		again := httptest.NewRequest(r.Method, r.URL.Path, strings.NewReader("{}"))
		again.Header = r.Header.Clone()
		if served {
			m.nodes[4].ServeHTTP(httptest.NewRecorder(), again)
		}
		caught <- again
		return true
	}))
	return caught
}

// Otherwise a command that has long returned, such as a drain, could undo the operator's next one.
func TestATryThatWasHeldUpIsRefusedAfterItsRepeat(t *testing.T) {
	for deadline := time.Now().Add(time.Minute); ; {
		m := newMesh(t)
		caught := m.breakAtFirstCount(false)
		if _, err := Call(t.Context(), m.nodes[1], m.peers[4], callCount, None{}, time.Minute); err != nil {
			if time.Now().After(deadline) {
				t.Fatal(err)
			}
			continue // No detour was found in time, so the call was not repeated.
		}
		m.nodes[4].ServeHTTP(httptest.NewRecorder(), <-caught)
		if served := m.counted.Load(); served != 1 {
			t.Errorf("the call was served %d times", served)
		}
		return
	}
}

func TestACallThatIsNeverRepeatedStillTakesADetour(t *testing.T) {
	m := newMesh(t)
	m.nodes[1].OnRepeat(map[string]Repeat{string(callCount): NeverRepeated, string(callWho): NeverRepeated})
	m.breakAtFirstCount(true)
	if count, err := Call(t.Context(), m.nodes[1], m.peers[4], callCount, None{}, time.Minute); err == nil {
		t.Fatalf("the answer was lost, and yet the call returned %d", count)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := Call(t.Context(), m.nodes[1], m.peers[4], callWho, None{}, time.Minute); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestOnlySearchesForASlowMemberThinOut(t *testing.T) {
	for name, c := range map[string]struct {
		via       ranges.NodeID
		connected bool
		gap       time.Duration
	}{
		"it is connected, and late": {0, true, maxSearchGap},
		"it cannot be dialed":       {0, false, searchGap},
		"a detour works":            {2, true, searchGap},
	} {
		w := way{searched: time.Now().Add(-searchTimeout)}
		for range 10 {
			w.found(c.via, c.connected)
		}
		if w.gap != c.gap {
			t.Errorf("%s: searches are %v apart", name, w.gap)
		}
	}
}

func TestAStarvedNodeWaitsLongerForAnAnswer(t *testing.T) {
	m, budget := newMesh(t), effort.NewBudget()
	budget.Follow(func() time.Duration { return time.Minute })
	m.nodes[1].UseBudget(budget)
	if _, err := Call(t.Context(), m.nodes[1], m.peers[4], callWho, None{}, time.Nanosecond); err != nil {
		t.Error(err)
	}
}
