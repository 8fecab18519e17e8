package resp

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// countingPrograms returns a frontend whose programs end with what fail returns.
func countingPrograms(t *testing.T, fail func() error) (*frontend, *atomic.Int64) {
	programs := new(atomic.Int64)
	return open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if req.Op != wire.Evaluate {
				return nil
			}
			programs.Add(1)
			return fail()
		}
	}), programs
}

func TestPipelinedProgramsOnOneKeyShareACommit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, programs := countingPrograms(t, func() error { return nil })
		var observed atomic.Int64
		d.Observe = func(r Replies) { observed.Add(map[bool]int64{true: int64(r.Count)}[r.Command == "rpush"]) }
		d.dial().script(`RPUSH q a => 1
			RPUSH q b => 2
			HSET q f v => -WRONGTYPE
			EVAL error(1) 1 q => -ERR
			LRANGE q 0 -1 => ['a' 'b']
			RPOPLPUSH q r => 'b'
			LPOP q => 'a'
			LPOP q => nil
			TYPE r => list
			RPUSH r c => 2
			RPUSH r => -ERR
			RPUSH s d => 1`)
		if programs.Load() != 2 || observed.Load() != 5 {
			t.Errorf("there were %d programs, and %d pushes were observed", programs.Load(), observed.Load())
		}
	})
}

func TestNoPackIsSentBeforeTheUpgradeIsFinished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, programs := countingPrograms(t, func() error { return nil })
		d.fake.version = version.V0_4
		d.dial().script("EVAL return(1) 1 k => 1\nEVAL return(2) 1 k => 2")
		if programs.Load() != 2 {
			t.Errorf("there were %d programs", programs.Load())
		}
	})
}

func TestAPackWaitsForNoInput(t *testing.T) {
	c := open(t, nil).dial()
	c.sendRaw("RPUSH q a\r\nRPUSH q b\r\n*3\r\n$5\r\nRPU")
	c.expect("1", "2")
	c.sendRaw("SH\r\n$1\r\nq\r\n$1\r\nc\r\n")
	c.expect("3")
}

func TestALimitEndsOnlyTheMemberOfAPackThatPassesIt(t *testing.T) {
	c := open(t, nil).dial()
	c.sendRaw(encode("RPUSH", "q", "a") + encode("EVAL", "redis.call('rpush', 'q', 'lost') string.rep('x', 1e9)", "1", "q") + encode("RPUSH", "q", "b"))
	c.expect("1", "-ERR", "2")
	long := strings.Repeat("x", maxPackReplyBytes/2)
	for i := range 3 {
		c.sendRaw(encode("LPUSH", "q", long))
		c.expect(fmt.Sprint(3 + i))
	}
	c.send(slices.Repeat([]string{"LPOP q"}, 6)...)
	c.expect("'"+long+"'", "'"+long+"'", "'"+long+"'", "'a'", "'b'", "nil")
}

func TestAPackThatFailsFailsEachMemberAndAllBehindIt(t *testing.T) {
	for want, err := range map[string]error{"-TRYAGAIN": router.ErrNotApplied, "-UNKNOWN": router.ErrUnknown} {
		bubble.Test(t, func(t *testing.T) {
			d, programs := countingPrograms(t, func() error { return err })
			c := d.dial()
			c.send("RPUSH q a", "RPOPLPUSH q r", "RPUSH q b", "LLEN q", "SET other 1", "GETDEL r")
			c.expect(want, want, want, "-TRYAGAIN", want, "-TRYAGAIN")
			if programs.Load() != 1 {
				t.Errorf("there were %d programs", programs.Load())
			}
		})
	}
}

// A pack's values all come at once. Those of hundreds of packs would be read only to be dropped.
func TestReadsArePackedOnlyWhileTheNodeHasRoomForTheirReplies(t *testing.T) {
	for budget, want := range map[int64]int64{64 << 20: 8, 256 << 10: 1} {
		bubble.Test(t, func(t *testing.T) {
			var asked atomic.Int64
			answer := make(chan struct{})
			c := open(t, func(d *frontend) {
				d.Quota = withBytes(budget)
				d.fake.before = func(wire.Request, time.Duration) error {
					asked.Add(1)
					<-answer
					return nil
				}
			}).dial()
			c.send("GET a", "GET b", "GET c", "GET d", "GET e", "GET f", "GET g", "GET h")
			time.Sleep(moment)
			if asked.Load() != want {
				t.Errorf("with a budget of %d, %d keys were asked for at once", budget, asked.Load())
			}
			close(answer)
			c.expect(slices.Repeat([]string{"nil"}, 8)...)
		})
	}
}
