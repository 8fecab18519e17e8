package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A guarded connection has a guard, and nothing else. Each of its commands takes one byte.
type guarded struct {
	guard
	places uint64
}

// read takes the next command, which is a write of some keys.
func (g *guarded) read(keys string) *command {
	c := &command{op: wire.Put, offset: g.places, place: g.places + 1}
	g.places++
	for key := range strings.FieldsSeq(keys) {
		c.parts = append(c.parts, part{})
		c.parts[len(c.parts)-1].Key = []byte(key)
	}
	g.admit(c)
	g.finish(c)
	return c
}

func (g *guarded) fails(c *command) {
	c.fail(tryAgain, "refused")
	g.finish(c)
}

// send sends the replies up to c, while so many commands have been taken from the socket and wait to be parsed.
func (g *guarded) send(c *command, buffered uint64) {
	g.sending(c.place, func() (uint64, uint64) { return g.places + buffered, 0 })
}

// sendBehind sends them while more input waits in the socket.
func (g *guarded) sendBehind(c *command) {
	g.sending(c.place, func() (uint64, uint64) { return g.places + 1, 1 })
}

// want reads writes, of which those that begin with a minus must be refused.
func (g *guarded) want(t *testing.T, writes ...string) {
	t.Helper()
	for i, write := range writes {
		keys, refused := strings.CutPrefix(write, "-")
		if c := g.read(keys); (c.failed != "") != refused {
			t.Fatalf("write %d, of %q, ends with %q", i, write, c.failed)
		}
	}
}

func TestAKeyIsBarredToWhatHadArrivedWhenItsErrorWasSent(t *testing.T) {
	var g guarded
	first := g.read("a")
	g.fails(first)
	g.want(t, "-a", "b")
	g.send(first, 3)
	g.want(t, "-a", "b", "-a", "a")
	if !g.empty() || g.bytes != 0 || len(g.sent) != 0 {
		t.Errorf("the guard still holds %+v", g.guard)
	}
}

func TestAKeyStaysBarredUntilTheNodeHasCaughtUpWithItsInput(t *testing.T) {
	var g guarded
	g.fails(g.read("a"))
	for range 100 {
		g.sendBehind(g.read("b"))
		g.want(t, "-a")
	}
	g.send(g.read("b"), 0)
	g.want(t, "a")
}

func TestAKeyStaysBarredWhileItsErrorWaitsBehindAnotherReply(t *testing.T) {
	var g guarded
	early, _, late := g.read("a"), g.read("slow"), g.read("b")
	g.fails(early)
	g.fails(late)
	g.send(early, 0)
	g.want(t, "a", "-b", "-b")
	g.send(late, 0)
	g.want(t, "b")
}

// Here no error of the guard's own is ever sent, as behind a command on a range that is down.
func TestRefusalsSpreadToOtherKeysButDoNotKeepEachOtherAlive(t *testing.T) {
	var g guarded
	first := g.read("a")
	g.fails(first)
	g.send(first, 4)
	g.want(t, "-a b", "-b", "-b c", "-c", "a b c")
}

func TestKeysBeyondTheGuardsRoomAreBarredToo(t *testing.T) {
	var g guarded
	var writes []*command
	for i := range 5000 {
		writes = append(writes, g.read(fmt.Sprint("key", i)))
	}
	for _, c := range writes {
		g.fails(c)
	}
	others := 0
	for i := range writes {
		g.want(t, fmt.Sprint("-key", i))
		if g.barring(fmt.Append(nil, "other", i)) != 0 {
			others++
		}
	}
	if g.bytes > maxBarredBytes || others > 50 || !g.barsAny((&scan{start: []byte("key4999")}).covers) {
		t.Errorf("it holds %d bytes, and bars %d other keys", g.bytes, others)
	}
	g.send(writes[len(writes)-1], 0)
	g.want(t, "key0", "key4999")
	if !g.empty() {
		t.Error("keys are still barred")
	}
}

// A write is refused exactly if an earlier one of its key has failed by itself, and it had arrived when that error
// or a later reply was first sent with the socket empty.
func TestTheGuardRefusesNoMoreAndNoLessThanItPromises(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var g guarded
		var all []*command
		var arrived uint64
		var arrivedAt []uint64 // For each reply that has been sent so.
		for range 300 {
			unanswered := all[len(arrivedAt):]
			switch step := rng.IntN(6); {
			case step == 0:
				arrived += rng.Uint64N(6)
			case step <= 2 && g.places < arrived:
				c := g.read(fmt.Sprint(rng.IntN(4)))
				want := slices.ContainsFunc(all, func(e *command) bool {
					return e.why == "refused" && string(e.parts[0].Key) == string(c.parts[0].Key) && (int(e.place) > len(arrivedAt) || c.place <= arrivedAt[e.place-1])
				})
				if (c.failed != "") != want {
					t.Fatalf("seed %d: write %d ends with %q", seed, c.place, c.failed)
				}
				all = append(all, c)
			case len(unanswered) == 0:
			case step == 3:
				if c := unanswered[rng.IntN(len(unanswered))]; c.failed == "" {
					g.fails(c)
				}
			case step == 5:
				g.sendBehind(unanswered[rng.IntN(len(unanswered))])
			case step == 4:
				n := rng.IntN(len(unanswered))
				g.send(unanswered[n], arrived-g.places)
				arrivedAt = append(arrivedAt, slices.Repeat([]uint64{arrived}, n+1)...)
			}
		}
	}
}
