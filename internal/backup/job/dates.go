package job

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// Keys age in a backup by the dates of two clusters. Each date is what a majority of the wall clocks in sight vouch for: the
// nodes' and this machine's. Whatever is not known is settled so that the keys live longer, so a minority of wrong clocks expires none.

const (
	dateTimeout = 2 * time.Second

	// datePrecision covers the rounding of dates, and of the times that keys have left.
	datePrecision = 3 * time.Millisecond
)

// A dateReading is one wall clock's date at some moment between two readings of this machine's boot clock.
type dateReading struct {
	date            clock.Date
	machine         clock.Machine
	boot            clock.Time // Of that machine, if it has told.
	asked, answered clock.Time
}

func quickest(readings ...dateReading) dateReading {
	return slices.MinFunc(readings, func(a, b dateReading) int { return cmp.Compare(a.answered.Sub(a.asked), b.answered.Sub(b.asked)) })
}

// A calendar holds one reading of each wall clock, and at least one.
type calendar []dateReading

// readCalendar asks again while it has only this machine's clock, unless half of the nodes share that.
func (j *job) readCalendar(ctx context.Context) (calendar, error) {
	for began := time.Now(); ; {
		if c, answers := j.askDates(ctx); len(c) > 1 || 2*answers >= len(*j.nodes.Load()) {
			return c, nil
		} else if time.Since(began) > giveUpTime {
			return nil, gaveUp(errors.New("too few nodes tell their date"))
		} else if !clock.Sleep(ctx, retryGap) {
			return nil, context.Cause(ctx)
		}
	}
}

// askDates asks all nodes, and does without those that are down. One that lacks the call has answered, with no reading.
func (j *job) askDates(ctx context.Context) (c calendar, answers int) {
	c = calendar{{asked: clock.Now(), boot: clock.Now(), date: clock.Today(), machine: clock.ThisMachine(), answered: clock.Now()}}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for id, addr := range *j.nodes.Load() {
		calls.Go(func() {
			reading, err := j.askDate(ctx, rpc.Peer{Node: id, Addr: addr})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				c = c.with(reading)
			}
			if err == nil || api.CodeOf(err) == api.NotFound {
				answers++
			}
		})
	}
	calls.Wait()
	return c, answers
}

// askDate asks twice, since either end may be paused during one call.
func (j *job) askDate(ctx context.Context, node rpc.Peer) (dateReading, error) {
	var tries []dateReading
	for range 2 {
		asked := clock.Now()
		wall, err := rpc.Call(ctx, j.rpc, node, worker.Today, rpc.None{}, dateTimeout)
		if err == nil {
			tries = append(tries, dateReading{wall.Date, wall.Machine, wall.Boot, asked, clock.Now()})
		} else if len(tries) == 0 {
			return dateReading{}, err
		}
	}
	return quickest(tries...), nil
}

// with adds r, and keeps one reading of each machine. The command often runs beside a node, whose clock must not count twice.
func (c calendar) with(r dateReading) calendar {
	if i := c.find(r.machine); i >= 0 {
		c[i] = quickest(c[i], r)
		return c
	}
	return append(c, r)
}

// find returns the place of a machine's reading, or -1.
func (c calendar) find(machine clock.Machine) int {
	return slices.IndexFunc(c, func(r dateReading) bool { return machine != 0 && r.machine == machine })
}

// begunBy returns a time on this machine's clock by which a part had been begun, or clock.Never. It goes by
// the clock of the part's node, so it does not depend on when this process has read that node's answer.
func (c calendar) begunBy(written worker.Written) clock.Time {
	i := c.find(written.Machine)
	if i < 0 || c[i].boot < written.Dated {
		return clock.Never
	}
	return c[i].answered.Add(clock.Precision - clock.Passed(c[i].boot.Sub(written.Dated)))
}

// latest returns a date that a majority says had not passed at t, which is before the readings.
// If this machine's boot clock has stood still in between, that too makes it later.
func (c calendar) latest(t clock.Time) clock.Date {
	return c.sorted(func(r dateReading) clock.Date { return r.date.Add(datePrecision - clock.Passed(r.asked.Sub(t))) })[len(c)/2]
}

// earliest returns a date that a majority says has passed at t, which is after the readings.
func (c calendar) earliest(t clock.Time) clock.Date {
	return c.sorted(func(r dateReading) clock.Date { return r.date.Add(clock.Passed(t.Sub(r.answered))) })[(len(c)-1)/2]
}

func (c calendar) sorted(dateBy func(dateReading) clock.Date) []clock.Date {
	dates := make([]clock.Date, len(c))
	for i, r := range c {
		dates[i] = dateBy(r)
	}
	slices.Sort(dates)
	return dates
}

// dateParts gives each part of m its date. begun says by when each was begun.
func (c calendar) dateParts(m *archive.Manifest, begun map[string]clock.Time) {
	for i := range m.Parts {
		m.Parts[i].Date = c.latest(begun[m.Parts[i].Name]).Time()
	}
}

// age returns how much of their times to live the keys of a part have used by now.
func (c calendar) age(m *archive.Manifest, part archive.Part, now clock.Time) time.Duration {
	if from := clock.DateOf(m.DateOf(part)); from.IsSet() {
		return max(c.earliest(now).Sub(from), 0)
	}
	return 0
}
