package job

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/api/memhttp"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	today = clock.Date(1_800_000_000_000)
	noon  = clock.Time(time.Hour)
	day   = 24 * time.Hour
)

// calendarOf has clocks with the given errors, read at noon.
func calendarOf(date clock.Date, errors ...time.Duration) (c calendar) {
	for _, e := range errors {
		c = append(c, dateReading{date: date.Add(e), asked: noon, answered: noon})
	}
	return c
}

// A part was begun ten seconds before its backup's end, and is loaded ten seconds into a restore, an hour later.
func TestAMinorityOfWrongClocksAgesNoKeyTooMuch(t *testing.T) {
	const trueAge = time.Hour + 20*time.Second
	for name, c := range map[string]struct {
		backup, restore []time.Duration
		want            time.Duration
	}{
		"all are right":                  {[]time.Duration{0, 0, 0, 0}, []time.Duration{0, 0}, trueAge},
		"one is behind, then one ahead":  {[]time.Duration{-day, 0, 0, 0}, []time.Duration{0, day, 0, 0}, trueAge},
		"one is ahead, then one behind":  {[]time.Duration{0, 0, day, 0}, []time.Duration{0, 0, -day}, trueAge},
		"half are behind, or ahead":      {[]time.Duration{-day, 0}, []time.Duration{day, day, 0, 0}, trueAge},
		"half are behind at the restore": {[]time.Duration{0}, []time.Duration{-day, 0}, 0},
		"none was set at the backup":     {[]time.Duration{-50 * 365 * day}, []time.Duration{0}, 0},
	} {
		m := &archive.Manifest{Index: archive.Index{Parts: []archive.Part{{File: archive.File{Name: "p"}}}}}
		m.Ended = today.Add(-day).Time() // By one machine's clock.
		calendarOf(today, c.backup...).dateParts(m, map[string]clock.Time{"p": noon.Add(-10 * time.Second)})
		got := calendarOf(today.Add(time.Hour), c.restore...).age(m, m.Parts[0], noon.Add(10*time.Second))
		if got > c.want || got < c.want-20*time.Millisecond {
			t.Errorf("%s: the part's age is %v, and should be just under %v", name, got, c.want)
		}
	}
}

func TestAPartWithoutADateAgesFromTheEndOfItsBackup(t *testing.T) {
	m, c := &archive.Manifest{}, calendarOf(today, 0)
	if got := c.age(m, archive.Part{}, noon); got != 0 {
		t.Errorf("with no date at all, its age is %v", got)
	}
	m.Began, m.Ended = today.Add(-2*day).Time(), today.Add(-day).Time()
	if got := c.age(m, archive.Part{}, noon); got != day {
		t.Errorf("its age is %v", got)
	}
}

// Of three nodes one is down, and the command runs on the machine of another, whose date is wrong.
func TestOneMachinesDateCountsOnce(t *testing.T) {
	read := func(off time.Duration) (c calendar) {
		wrong := dateReading{date: today.Add(off), machine: 1, asked: noon, answered: noon}
		return c.with(wrong).with(wrong).with(dateReading{date: today, machine: 2, asked: noon, answered: noon})
	}
	if got := read(-day).latest(noon); got < today {
		t.Errorf("a backup is dated %v too early", today.Sub(got))
	}
	if got := read(day).earliest(noon); got > today {
		t.Errorf("a restore ages keys by %v too much", got.Sub(today))
	}
}

func TestAnAnswerThatIsReadLateGivesItsPartNoLaterDate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		j, m, instant := withDates(t, 0), new(archive.Manifest), clock.Today()
		err := j.writeParts(t.Context(), m, []task[archive.Span]{{node: 1}}, clock.Now(), func(context.Context, rpc.Peer, worker.WriteRequest) (worker.Written, error) {
			time.Sleep(pingGap / 2)
			return worker.Written{Part: new(archive.Part)}, nil
		})
		if err != nil || clock.DateOf(m.Parts[0].Date).Sub(instant) > 2*datePrecision {
			t.Errorf("an instant of %v has the parts %+v: %v", instant.Time(), m.Parts, err)
		}
	})
}

func TestAPausedBackupByKeyDatesAPartByItsNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		j, m := withDates(t, 0), new(archive.Manifest)
		var begun clock.Date
		err := j.writeParts(t.Context(), m, []task[archive.Span]{{node: 1}}, clock.Never, func(context.Context, rpc.Peer, worker.WriteRequest) (worker.Written, error) {
			time.Sleep(pingGap / 3) // The command may be paused before it asks, as well as before it hears.
			defer time.Sleep(pingGap / 3)
			begun = clock.Today()
			return worker.Written{Part: new(archive.Part), Dated: clock.Now().Add(day), Machine: clock.ThisMachine() + 1}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if late := clock.DateOf(m.Parts[0].Date).Sub(begun); late < 0 || late > 2*datePrecision {
			t.Errorf("the part is dated %v after it was begun", late)
		}
	})
}

func TestAPartAgesWhileItsNodeIsPaused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		m := new(archive.Manifest)
		m.Parts = []archive.Part{{Date: clock.Today().Add(-time.Minute).Time()}}
		short := time.Hour
		j := withDates(t, 0, func(node *rpc.Node) {
			rpc.Handle(node, worker.Today, func(context.Context, rpc.None) (worker.WallClock, error) {
				return worker.WallClock{Date: clock.Today(), Machine: clock.ThisMachine(), Boot: clock.Now()}, nil
			})
			rpc.Handle(node, worker.LoadPart, func(_ context.Context, req worker.PartRequest) (worker.PartResult, error) {
				sent := clock.Now()
				time.Sleep(pingGap / 3)
				short = req.AgedAt().Sub(sent)
				return worker.PartResult{}, nil
			})
		})
		if err := j.eachPart(t.Context(), Loading, worker.LoadPart, m, worker.Restore{}, nil); err != nil || short != 0 {
			t.Errorf("its keys get %v too much: %v", short, err)
		}
	})
}

func TestTheQuickestReadingOfAMachineCounts(t *testing.T) {
	quick := dateReading{date: today, machine: 1, asked: noon, answered: noon}
	paused := dateReading{date: today, machine: 1, asked: noon.Add(-time.Minute), answered: noon}
	for _, c := range []calendar{calendar{quick}.with(paused), calendar{paused}.with(quick)} {
		if late := c.latest(noon).Sub(today); late != datePrecision {
			t.Errorf("a backup is dated %v late", late)
		}
	}
}

// withDates is threeNodes, on one other machine, which tell their date only after a silence.
func withDates(t *testing.T, silence time.Duration, more ...func(*rpc.Node)) *job {
	began := time.Now()
	tellDate := func(node *rpc.Node) {
		rpc.Handle(node, worker.Today, func(context.Context, rpc.None) (worker.WallClock, error) {
			if time.Since(began) < silence {
				return worker.WallClock{}, net.ErrClosed
			}
			return worker.WallClock{Date: clock.Today(), Machine: clock.ThisMachine() + 1, Boot: clock.Now().Add(day)}, nil
		})
	}
	return withNodes(t, append([]func(*rpc.Node){tellDate}, more...)...)
}

// withNodes is threeNodes, which answer the calls that handlers give them.
func withNodes(t *testing.T, handlers ...func(*rpc.Node)) *job {
	j, network := threeNodes(), new(memhttp.Network)
	var status api.Status
	for id := range *j.nodes.Load() {
		node := rpc.NewNode(nil)
		node.Identify(1, id)
		for _, handle := range handlers {
			handle(node)
		}
		network.Serve(t, id.String()+":1", node)
		status.Nodes = append(status.Nodes, api.Node{ID: id, Addr: id.String() + ":1"})
	}
	j.adopt(status)
	j.rpc = rpc.NewNode(network.Dial)
	j.rpc.Identify(1, 0)
	t.Cleanup(j.rpc.Close)
	return j
}

func TestTheCommandsClockAloneGivesNoDate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if c, err := withDates(t, 2*dateTimeout).readCalendar(t.Context()); err != nil || len(c) != 2 {
			t.Errorf("after a short silence there are %d clocks: %v", len(c), err)
		}
		if c, err := withDates(t, time.Hour).readCalendar(t.Context()); err == nil {
			t.Errorf("with no answer there are %d clocks", len(c))
		}
	})
}

func TestNodesThatLackTheCallForTheirDateAreNotWaitedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if c, err := withNodes(t).readCalendar(t.Context()); err != nil || len(c) != 1 {
			t.Errorf("there are %d clocks: %v", len(c), err)
		}
	})
}
