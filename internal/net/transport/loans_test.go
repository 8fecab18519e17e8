package transport

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

func onALoop() bool { return bytes.Contains(debug.Stack(), []byte("(*Loans).Serve")) }

// A teller says where it runs, if that is the key. It answers "long" with a long value, and echoes the rest.
type teller struct{ t *testing.T }

func (teller) Serve(who Principal, calls []Call) {
	for i := range calls {
		switch c := &calls[i]; string(c.Request.Key) {
		case "where":
			c.Answer(wire.Response{Value: fmt.Append(nil, onALoop())})
		case "long":
			c.Answer(wire.Response{Value: make([]byte, fullFrameBytes)})
		default:
			echo(who, c)
		}
	}
}

func (h teller) Locate(ctx context.Context, q wire.Locate) wire.Located {
	if onALoop() {
		h.t.Error("a loop makes a lookup")
	}
	return echo.Locate(ctx, q)
}

// startLender returns a node whose loop serves streams, and its peer. A test hangs if that loop ever waits for one.
func startLender(t *testing.T) (lender, peer *testNode) {
	lender, peer = startSteadyPair(t, nil)
	sessions := func(req *wire.Request) (time.Duration, int) {
		return map[string]time.Duration{"stuck": time.Hour}[string(req.Key)], 1
	}
	lender.server.Activate(Services{Self: lender.cfg.Self, Peers: lender.Peers, Clients: teller{t}, Loans: &lender.loans, Room: Room{Sessions: sessions}})
	return lender, peer
}

// awaitLoan returns once a loop has served c.
func awaitLoan(t *testing.T, c *Conn) {
	t.Helper()
	for where := "false"; where != "true"; where = answerTo(t, c, "where") {
		if where != "false" {
			t.Fatalf("the answer is %q", where)
		}
	}
}

// dialRaw returns the near end of a stream that is lent and has no client behind it, and a function that says whether it still is.
func dialRaw(t *testing.T, lender *testNode) (near *stream, isLent func() bool) {
	near, far := lender.newStream(), lender.newStream()
	near.twin, far.twin = far, near
	server := lender.server
	server.start(far, server.quota.AdmitPeer(far), func(conn net.Conn, account *quota.Account) {
		_ = serveClient(server.ctx, conn, wire.Hello{}, account, server.services.Load())
	})
	isLent = func() bool {
		far.mu.Lock()
		defer far.mu.Unlock()
		return far.loan != nil
	}
	near.Write(frameOf(wire.Request{Op: wire.Get, Key: []byte("k")}))
	for !isLent() {
		time.Sleep(time.Millisecond)
	}
	return near, isLent
}

func frameOf(requests ...wire.Request) []byte {
	f := new(frames)
	f.next()
	for i, req := range requests {
		req.Range, req.Deadline = 2, clock.Never
		f.buf = req.Append(codec.AppendUint(codec.AppendUint(f.buf, itemCall), uint64(i)))
	}
	f.seal()
	return f.buf
}

// Frames of many sizes, and lookups, have the streams pass to and fro.
func TestEveryAnswerIsRightWhileLoansComeAndGo(t *testing.T) {
	lender, peer := startLender(t)
	var callers sync.WaitGroup
	for _, c := range []*Conn{dialPeer(t, peer), dialSelf(t, lender)} {
		awaitLoan(t, c)
		for i := range 64 {
			callers.Go(func() {
				for j := range 20 {
					eventualRoundTrip(t, c, fmt.Sprint(i, j, strings.Repeat("k", i*j*j/8)))
				}
			})
		}
		callers.Go(func() {
			for range 20 {
				_, _ = c.Locate(t.Context(), wire.Locate{Limit: 1}) // On a busy machine the node may seem silent.
			}
		})
	}
	callers.Wait()
}

func TestNoStreamHoldsUpALoop(t *testing.T) {
	long := wire.Request{Op: wire.Get, Key: []byte("long")}
	for name, input := range map[string][]byte{
		"half a header":        frameOf(long)[:headerBytes/2],
		"half a frame":         frameOf(long)[:headerBytes+2],
		"unread answers":       bytes.Repeat(frameOf(long, long, long, long), 100),
		"a session's far turn": frameOf(wire.Request{Op: wire.Put, Key: []byte("stuck"), ID: wire.WriteID{Session: 1, Seq: 1}}),
		"a bad frame":          append(frameOf(long)[:headerBytes], make([]byte, 100)...),
	} {
		t.Run(name, func(t *testing.T) {
			lender, peer := startLender(t)
			near, isLent := dialRaw(t, lender)
			near.Write(input)
			for isLent() {
				time.Sleep(time.Millisecond)
			}
			awaitLoan(t, dialPeer(t, peer))
		})
	}
}

func TestARoundLeavesWhatIsBeyondItsBudget(t *testing.T) {
	lender, _ := startLender(t)
	conn, _ := dialRaw(t, lender)
	where := make([]wire.Request, roundItems+10)
	for i := range where {
		where[i] = wire.Request{Op: wire.Get, Key: []byte("where")}
	}
	conn.Write(frameOf(where...))
	var answers []byte
	count := func(where string) int { return bytes.Count(answers, []byte(where)) }
	for in := (frameReader{from: conn, limit: maxResponseFrame}); count("true")+count("false") < len(where); {
		body, err := in.read()
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, body...)
	}
	if count("true") > roundItems {
		t.Errorf("a loop has served %d requests of one frame", count("true"))
	}
}
