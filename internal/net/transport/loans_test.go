package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A lender is a node whose loop wants all connections. A test hangs if that loop ever waits for one of them.
type lender struct {
	*testNode
	peer *testNode
	tls  *tls.Config
}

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

func startLender(t *testing.T, config *tls.Config) *lender {
	one, two := startSteadyPair(t, config)
	sessions := func(req *wire.Request) (time.Duration, int) {
		return map[string]time.Duration{"stuck": time.Hour}[string(req.Key)], 1
	}
	one.server.Activate(Services{Self: one.cfg.Self, Peers: one.Peers, Clients: teller{t}, Loans: &one.loans, Room: Room{Sessions: sessions}})
	one.loans.Want(LendSockets)
	return &lender{one, two, config}
}

func (l *lender) connect(t *testing.T) *Conn {
	c, err := patientDialer.DialFrom(t.Context(), 0, l.server.listener.Addr().String(), l.tls, Identity{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func (l *lender) lentSockets() int {
	l.loans.mu.Lock()
	defer l.loans.mu.Unlock()
	return len(l.loans.sockets)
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

// connectRaw returns a lent connection that has no client behind it.
func (l *lender) connectRaw(t *testing.T) net.Conn {
	conn, _, err := patientDialer.dial(t.Context(), l.server.listener.Addr().String(), nil, wire.Hello{Lane: wire.LaneClient}, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	for before := l.lentSockets(); l.lentSockets() == before; time.Sleep(time.Millisecond) {
		conn.Write(frameOf(wire.Request{Op: wire.Get, Key: []byte("k")}))
	}
	return conn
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

func TestEveryAnswerIsRightWhileLoansComeAndGo(t *testing.T) {
	for _, config := range []*tls.Config{nil, newAuthority(t).config("n", roleNode)} {
		l := startLender(t, config)
		var callers sync.WaitGroup
		for _, c := range []*Conn{l.connect(t), dialPeer(t, l.peer), dialSelf(t, l.testNode)} {
			awaitLoan(t, c)
			for i := range 2 * roundItems / 16 {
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
		done := make(chan struct{})
		go func() { callers.Wait(); close(done) }()
		for i, ticks := 0, time.Tick(3*time.Millisecond); !isClosed(done); i++ {
			<-ticks
			l.loans.Want([]Lending{LendSockets, LendSockets, LendStreams, LendSockets, LendNothing}[i%5])
			if i%7 == 0 {
				l.loans.Recall()
			}
		}
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestNoClientHoldsUpALoop(t *testing.T) {
	long := wire.Request{Op: wire.Get, Key: []byte("long")}
	for name, input := range map[string][]byte{
		"half a header":        frameOf(long)[:headerBytes/2],
		"half a frame":         frameOf(long)[:headerBytes+2],
		"unread answers":       bytes.Repeat(frameOf(long, long, long, long), 100),
		"a session's far turn": frameOf(wire.Request{Op: wire.Put, Key: []byte("stuck"), ID: wire.WriteID{Session: 1, Seq: 1}}),
		"a bad frame":          append(frameOf(long)[:headerBytes], make([]byte, 100)...),
	} {
		t.Run(name, func(t *testing.T) {
			l := startLender(t, nil)
			l.connectRaw(t).Write(input)
			for l.lentSockets() > 0 {
				time.Sleep(time.Millisecond)
			}
			awaitLoan(t, l.connect(t))
		})
	}
}

func TestARoundLeavesWhatIsBeyondItsBudget(t *testing.T) {
	l := startLender(t, nil)
	conn, where := l.connectRaw(t), make([]wire.Request, roundItems+10)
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

func TestALoopThatIsHeldUpKeepsNoSocketFromBeingRecalledOrClosed(t *testing.T) {
	l := startLender(t, nil)
	recalled, closed := l.connect(t), l.connectRaw(t)
	awaitLoan(t, recalled)
	l.serving.Lock()
	defer l.serving.Unlock()
	l.loans.Want(LendStreams)
	for ; l.lentSockets() > 0; time.Sleep(time.Millisecond) {
		l.loans.Recall()
	}
	eventualRoundTrip(t, recalled, "k")

	l.loans.Want(LendSockets)
	for ; l.lentSockets() == 0; time.Sleep(time.Millisecond) {
		closed.Write(frameOf(wire.Request{Op: wire.Get, Key: []byte("k")}))
	}
	l.server.TurnAwayClients(0)
	_, _ = io.Copy(io.Discard, closed) // It ends, with a reset or without.
}
