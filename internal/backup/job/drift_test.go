package job

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// paces are those of one node's boot clock, and of the nodes' other clocks, which are right. The command's is 1.
var paces = map[string]struct{ worker, right float64 }{
	"all clocks are right":        {1, 1},
	"the command's clock is fast": {1 / 1.01, 1 / 1.01},
	"the node's clock is fast":    {1.01, 1},
	"the node's clock is slow":    {0.99, 1},
}

func atEachPace(t *testing.T, test func(t *testing.T, working, right float64)) {
	for name, pace := range paces {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				test(t, pace.worker, pace.right)
			})
		})
	}
}

// withPaces is withDates on three machines. It returns the clocks of the one that works, and of a right one.
func withPaces(t *testing.T, working, right float64, more func(*rpc.Node)) (_ *job, node, truth func() worker.WallClock) {
	began := clock.Now()
	var clocks []func() worker.WallClock
	j := withDates(t, 0, more, func(n *rpc.Node) {
		pace, machine := right, clock.ThisMachine()+clock.Machine(1+len(clocks))
		if len(clocks) == 0 {
			pace = working
		}
		read := func() worker.WallClock {
			d := float64(clock.Now().Sub(began))
			return worker.WallClock{Date: today.Add(time.Duration(right * d)), Machine: machine, Boot: noon.Add(time.Duration(pace * d))}
		}
		clocks = append(clocks, read)
		rpc.Handle(n, worker.Today, func(context.Context, rpc.None) (worker.WallClock, error) { return read(), nil })
		rpc.Handle(n, worker.Ping, func(context.Context, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	})
	return j, clocks[0], clocks[1]
}

func TestAFastClockDatesNoPartEarly(t *testing.T) {
	atEachPace(t, func(t *testing.T, working, right float64) {
		j, node, truth := withPaces(t, working, right, func(*rpc.Node) {})
		m, begun := new(archive.Manifest), truth().Date
		err := j.writeParts(t.Context(), m, []task[archive.Span]{{node: 1}}, clock.Now(), func(context.Context, rpc.Peer, worker.WriteRequest) (worker.Written, error) {
			from := node()
			time.Sleep(50 * time.Second)
			return worker.Written{Part: new(archive.Part), Dated: from.Boot, Machine: from.Machine, Took: clock.Passed(node().Boot.Sub(from.Boot))}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if late := clock.DateOf(m.Parts[0].Date).Sub(begun); late < 0 || late > 50*time.Millisecond {
			t.Errorf("the part is dated %v after it was begun", late)
		}
	})
}

func TestAFastClockAgesNoPartOfALongRestoreTooMuch(t *testing.T) {
	atEachPace(t, func(t *testing.T, working, right float64) {
		m, dated := new(archive.Manifest), today.Add(-time.Minute)
		for range 400 {
			m.Parts = append(m.Parts, archive.Part{Date: dated.Time()})
		}
		var truth func() worker.WallClock
		var good atomic.Int64
		j, _, truth := withPaces(t, working, right, func(n *rpc.Node) {
			rpc.Handle(n, worker.LoadPart, func(_ context.Context, req worker.PartRequest) (worker.PartResult, error) {
				if late := truth().Date.Sub(dated) - req.Age; late >= -datePrecision && late < 150*time.Millisecond {
					good.Add(1)
				}
				time.Sleep(3 * time.Second)
				return worker.PartResult{}, nil
			})
		})
		if err := j.eachPart(t.Context(), Loading, worker.LoadPart, m, worker.Restore{}, nil); err != nil || int(good.Load()) != len(m.Parts) {
			t.Errorf("%d of %d parts have the right age: %v", good.Load(), len(m.Parts), err)
		}
	})
}
