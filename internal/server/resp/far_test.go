package resp

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

// A farNode leads only the head of the list l, and needs 2 ms for any read.
type farNode struct {
	*fake
	reads atomic.Int64
}

func (*farNode) SpanOf([]byte) ranges.Span { return ranges.Span{Start: "l", End: "l\x00"} }

func (n *farNode) Start(req wire.Request, _ time.Duration, done func(wire.Response, error)) {
	n.reads.Add(1)
	time.AfterFunc(2*time.Millisecond, func() { done(n.applyRaw(req), nil) })
}

func TestALongPassOverPagesInAnotherRangeEndsInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		var elements []string // Each has a page of its own.
		for i := range 2000 {
			elements = append(elements, strconv.Itoa(i)+strings.Repeat("x", 600))
		}
		c := d.dial()
		for some := range slices.Chunk(elements, 100) {
			c.sendRaw(encode(append([]string{"RPUSH", "l"}, some...)...))
			c.reply()
		}
		run := func(want string, mostReads int64, name string, words ...string) {
			t.Helper()
			call := queued{verb: verbs[name]}
			for _, word := range words {
				call.args = append(call.args, []byte(word))
			}
			req := programOf(nil, []queued{call}, []*command{call.verb.buildChecked(nil, call.args)}, senderOf(ReadWrite, false), asOne).Request()
			req.Deadline = clock.Now().Add(d.budget)
			node, answer := &farNode{fake: d.fake}, make(chan wire.Response)
			program.NewRunner(node, new(Audience).Interpret, 64<<20).Run(&req, func(r wire.Response) { answer <- r })
			if r := <-answer; string(r.Value) != want || node.reads.Load() > mostReads {
				t.Errorf("%s => %.40q after %d reads: %s", name, r.Value, node.reads.Load(), r.Detail)
			}
		}
		run(encode(elements...), 2100, "lrange", "l", "0", "-1")
		run(encode(elements[100:120]...), 25, "lrange", "l", "100", "119")
		run(":3\r\n", 8, "lpos", "l", elements[3])
		run(":500\r\n", 1600, "lpos", "l", elements[500], "RANK", "-1")
		run("+OK\r\n", 2100, "rename", "l", "m")
	})
}
