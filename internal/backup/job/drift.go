package job

import (
	"context"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// A calendar gives the date of one moment. Single boot clocks count from there, and this file keeps a fast one from ageing keys.

const (
	// calendarLife is how long a restore counts on from one calendar. Keys are late by up to clock.MostGained of it.
	calendarLife = 10 * time.Second

	unknownGain = 365 * 24 * time.Hour
)

// A stretch is the time between two calendars.
type stretch struct{ first, last calendar }

// ownGain returns the most that a majority of wall clocks allow this machine's boot clock to have gained.
func (s stretch) ownGain() time.Duration {
	gains := make([]time.Duration, len(s.last))
	for i, to := range s.last {
		gains[i] = unknownGain
		if at := s.first.find(to.machine); at >= 0 {
			gains[i] = to.answered.Sub(s.first[at].asked) - to.date.Sub(s.first[at].date)
		}
	}
	slices.Sort(gains)
	return gains[len(gains)/2]
}

// gainOf is ownGain for a node's machine.
func (s stretch) gainOf(machine clock.Machine) time.Duration {
	i, k := s.first.find(machine), s.last.find(machine)
	if i < 0 || k < 0 || s.first[i].boot == 0 || s.last[k].boot == 0 {
		return unknownGain
	}
	from, to := s.first[i], s.last[k]
	return s.ownGain() + to.boot.Sub(from.boot) - to.asked.Sub(from.answered)
}

// excess returns by how much clock.Passed(d) may be too long. All of the clock's gain may have come within d.
func excess(d, gain time.Duration) time.Duration {
	return max(min(gain, clock.MostGained(d))-(d-clock.Passed(d)), 0)
}

// A partAnswer is a node's, with the times of its call.
type partAnswer struct {
	worker.Written
	asked, heard clock.Time
}

// begunBy returns a time from which calendar.latest may count to the end of the stretch, to date a part.
func (s stretch) begunBy(a partAnswer, datedBy clock.Time) clock.Time {
	end, gain := s.last[0].answered, s.gainOf(a.Machine)
	by := min(datedBy, a.heard.Add(excess(a.Took, gain)-a.Took))
	if byNode := s.last.begunBy(a.Written); byNode != clock.Never {
		byNode = byNode.Add(excess(end.Sub(byNode), gain))
		if byNode >= a.asked { // Cloned machines have one name, but not one clock.
			by = min(by, byNode)
		}
	}
	return by.Add(excess(end.Sub(by), s.ownGain()))
}

// An ager tells the ages of a restore's parts, by a calendar that it keeps fresh.
type ager struct {
	job    *job
	latest chan datedCalendar // Holds one, unless that is being replaced.
}

type datedCalendar struct {
	calendar
	asked, answered clock.Time
}

func (c datedCalendar) stale() bool {
	return c.calendar == nil || clock.Now().Sub(c.answered) > calendarLife
}

func newAger(j *job) ager {
	a := ager{j, make(chan datedCalendar, 1)}
	a.latest <- datedCalendar{}
	return a
}

func (a ager) calendar(ctx context.Context) (c datedCalendar, err error) {
	select {
	case c = <-a.latest:
	case <-ctx.Done():
		return c, context.Cause(ctx)
	}
	if c.stale() {
		c.calendar, err = a.job.readCalendar(ctx)
		c.asked, c.answered = clock.Never, clock.Now()
		for _, r := range c.calendar {
			c.asked = min(c.asked, r.asked)
		}
	}
	a.latest <- c
	return c, err
}

// age returns the age of a part at a reading of node's clock. It tries again once, since this process may be paused.
func (a ager) age(ctx context.Context, node rpc.Peer, m *archive.Manifest, part archive.Part) (time.Duration, dateReading, error) {
	for again := true; ; again = false {
		c, err := a.calendar(ctx)
		if err != nil {
			return 0, dateReading{}, err
		}
		reading, err := a.job.askDate(ctx, node)
		if err != nil {
			return 0, reading, err
		}
		if !again || !c.stale() {
			return c.age(m, part, reading.asked.Add(-excess(reading.asked.Sub(c.asked), unknownGain))), reading, nil
		}
	}
}
