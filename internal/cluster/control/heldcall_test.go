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
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// pauseAndResume has a node pause moves and resume them. The first try of the pause is held up on its way to n2, and
// its connection is reset. From then on the planner is next. At last n2 gets that try, as the planner.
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
	arrive := make(chan func(), 1)
	for id := ranges.NodeID(2); id <= 3; id++ {
		planner := rpc.NewNode(nil)
		planner.Identify(7, id)
		rpc.Handle(planner, callPause, func(_ context.Context, pause bool) (rpc.None, error) {
			paused.Store(pause)
			return rpc.None{}, nil
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, string(callPause)) && !caught.Swap(true) {
				late := httptest.NewRequest(r.Method, r.URL.Path, strings.NewReader("true"))
				late.Header = r.Header.Clone()
				arrive <- func() { planner.ServeHTTP(httptest.NewRecorder(), late) }
				a.rangeMap.Merge(ranges.Route{Desc: system, Leader: next, Term: 2})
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
	(<-arrive)()
	if paused.Load() {
		t.Error("the pause has undone the resume that followed it")
	}
}

func TestAHeldUpCommandIsRefusedOnceItHasBeenTriedAgain(t *testing.T) { pauseAndResume(t, 2) }

func TestAHeldUpCommandIsRefusedByAPlannerThatHasComeBack(t *testing.T) {
	if knownbug.Expect(t, "held-up-call-outlasts-a-planner", "the pause has undone the resume") {
		return
	}
	pauseAndResume(t, 3)
}
