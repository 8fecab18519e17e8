package program

import (
	"errors"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file spares a program a round trip for each of the keys that it has not declared. A run that has waited long enough for
// those only scouts from then on: it takes each further one for missing, and leaves it as a hint. Then the program begins again.
// On such false values it may do anything, so scouting has a time of its own, and leaves nothing but hints. See hints.go.
//
// Invariant: nothing of a run that has scouted is committed or answered, not even its error. TestARunThatHasScoutedNeverCommits
// and scout_test.go check that.

const (
	// maxSerialWait is that wait. Scouting is in vain where each key depends on the last, so each run waits twice as long as the one before.
	maxSerialWait = 25 * time.Millisecond

	// A run does not begin to scout with less time for that.
	leastScouting = 10 * time.Millisecond
)

// ErrUnread ends a command of a run that scouts, if it needs a page. The run should go on with any reply.
var ErrUnread = errors.New("the page has yet to be read")

// errScouted ends a run that has scouted as far as it may.
var errScouted = errors.New("the run has scouted enough")

// errForesaw ends a run, and its batch, that may have run out of memory for keys which it did not need.
var errForesaw = errors.New("the run has looked ahead, and is too large")

// readAlone puts key in the view, unless the run scouts.
func (k *Keys) readAlone(key []byte) (known bool, err error) {
	if k.hasScoutedEnough() {
		return false, errScouted
	}
	_, known = k.view[string(key)]
	if hinted := k.hints.has(key); known || hinted || !k.scouts && !k.beginScouting() {
		waited := k.waited
		err = k.fetch([][]byte{key})
		if hinted && !k.scouts {
			k.hits, k.spent = k.hits+1, k.spent+k.waited-waited
		} else if !hinted && !known {
			k.serialReads, k.serialWait = k.serialReads+1, k.serialWait+k.waited-waited
		}
		return true, err
	}
	known, err = k.guess(key, false)
	if known || err != nil {
		return known, err
	}
	if !k.isUnread[string(key)] {
		k.unread, k.isUnread[string(key)] = append(k.unread, key), true
	}
	if wire.IsPage(key) { // A tree cannot do without it.
		return false, ErrUnread
	}
	return false, nil
}

// beginScouting does so if the run has waited long enough, and can afford it. Scouting, with the work that is then done again, may
// take the time that it has saved. Beyond that it may take maxSerialWait, and an eighth of the run's wait.
func (k *Keys) beginScouting() bool {
	if k.job.frugal || k.serialWait < maxSerialWait<<k.scoutings {
		return false
	}
	saved := k.serialWait / time.Duration(k.serialReads) * time.Duration(k.hits)
	ran, now := k.Ran(), clock.Now()
	left := min(maxSerialWait+k.serialWait/8+saved-k.spent, k.until.Sub(now)/2) - ran
	if left < leastScouting {
		return false
	}
	k.scouts, k.scoutsSince, k.until, k.spent = true, now, now.Add(left), k.spent+ran
	k.isUnread, k.maxUnread = map[string]bool{}, min(maxOpenReads*(k.serialReads+k.hits), wire.MaxTransactionItems)
	return true
}

func (k *Keys) hasScoutedEnough() bool {
	return k.scouts && (len(k.unread) >= k.maxUnread || clock.Now() >= k.until)
}

// Scoutings returns how many runs before this one have only scouted, since the program last lost a race.
func (k *Keys) Scoutings() int { return k.scoutings }

// interpret runs k's program until a run has not scouted.
func (k *Keys) interpret() (reply []byte, err error) {
	defer func() {
		if k.hasCore {
			<-k.cores
		}
	}()
	j, until := k.job, k.until
	if !j.frugal {
		k.hints.add(slices.DeleteFunc(j.footprint.reads, k.mayGuess))
	}
	for keys := j.Keys; ; keys = nil {
		k.run = run{began: clock.Now(), used: map[string]*use{}, conditions: slices.Clip(j.Conditions)}
		if err = k.fetch(keys); err == nil || err == ErrTooLarge { // If the interpreter meets that too, it words it.
			reply, err = k.runner.interpret(j.Code, k)
		}
		if !k.scouts {
			if k.foresaw && (k.tooLarge || errors.Is(err, errNoMemory)) {
				return nil, errForesaw
			}
			return reply, err
		}
		k.until, k.spent, k.scoutings, k.Rights = until, k.spent+clock.Now().Sub(k.scoutsSince), k.scoutings+1, nil
		k.Release(k.reserved - k.viewBytes)
		k.keepAsHints(k.unread)
	}
}
