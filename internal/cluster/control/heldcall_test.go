package control

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// pauseAndResume has a node pause moves and resume them. The first try of the pause is held up on its way to n2, and
// its connection is reset. From then on the planner is next. At last n2 gets that try, as the planner:
// in the same term if it has been all along, and otherwise in a later one.
func pauseAndResume(t *testing.T, next ranges.NodeID) {
	a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	if err := a.SetIdentity(Identity{Cluster: 7, Node: 1, Token: 1}); err != nil {
		t.Fatal(err)
	}
	close(a.running)
	system := ranges.InitialDescriptor(ranges.SystemRange, 2, 3)
	a.rangeMap.Merge(ranges.Route{Desc: system, Leader: 2, Term: 1})

	var paused, caught atomic.Bool
	var term atomic.Uint64
	term.Store(1)
	arrive := make(chan func(), 1)
	for id := ranges.NodeID(2); id <= 3; id++ {
		planner := rpc.NewNode(nil)
		planner.Identify(7, id)
		rpc.HandleInTerm(planner, callPause, func() ranges.Term { return ranges.Term(term.Load()) }, func(_ context.Context, pause bool) (rpc.None, error) {
			paused.Store(pause)
			return rpc.None{}, nil
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, string(callPause)) && !caught.Swap(true) {
				late := httptest.NewRequest(r.Method, r.URL.Path, strings.NewReader("true"))
				late.Header = r.Header.Clone()
				arrive <- func() { planner.ServeHTTP(httptest.NewRecorder(), late) }
				if next != 2 {
					a.rangeMap.Merge(ranges.Route{Desc: system, Leader: next, Term: ranges.Term(term.Add(1))})
				}
				panic(http.ErrAbortHandler)
			}
			planner.ServeHTTP(w, r)
		}))
		defer server.Close()
		a.members.noteAddress(id, server.Listener.Addr().String())
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, pause := range []bool{true, false} {
		if _, err := onPlanner(ctx, a, callPause, pause); err != nil {
			t.Fatal(err)
		}
	}
	if next != 2 {
		term.Add(1)
	}
	(<-arrive)()
	if paused.Load() {
		t.Error("the pause has undone the resume that followed it")
	}
}

func TestAHeldUpCommandIsRefusedOnceItHasBeenTriedAgain(t *testing.T) { pauseAndResume(t, 2) }

func TestAHeldUpCommandIsRefusedByAPlannerThatHasComeBack(t *testing.T) {
	pauseAndResume(t, 3)
}

// The node has no coordinator, so a command that gets past the check of its term finds no planner.
func TestEachCommandIsRefusedIfItWasMeantForAnEarlierTerm(t *testing.T) {
	a := thirdNode(t)
	a.rangeMap.Merge(ranges.Route{Desc: ranges.InitialDescriptor(ranges.SystemRange, 3), Leader: 3, Term: 5})
	server := httptest.NewServer(a.Handler())
	defer server.Close()
	caller := rpc.NewNode(func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	defer caller.Close()
	to := rpc.Peer{Addr: server.Listener.Addr().String()}
	for term, refused := range map[ranges.Term]bool{0: false, 4: true, 5: false, 6: false} { // Version 0.1.0 names none.
		_, pause := rpc.CallInSeries(t.Context(), caller, &rpc.Series{Term: term}, to, callPause, true, time.Minute)
		_, set := rpc.CallInSeries(t.Context(), caller, &rpc.Series{Term: term}, to, callSet, api.Setting{}, time.Minute)
		_, drain := rpc.CallInSeries(t.Context(), caller, &rpc.Series{Term: term}, to, callDrain, api.DrainRequest{}, time.Minute)
		for _, err := range []error{pause, set, drain} {
			if api.CodeOf(err) != api.Unavailable || strings.Contains(err.Error(), "which has ended") != refused {
				t.Errorf("a command for term %d: %v", term, err)
			}
		}
	}
}
