package program

import (
	"errors"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file spares a program a round trip for each of the keys that it has not declared. A run that has waited long enough for
// those only scouts from then on: it takes each further one for missing. Then they are read side by side, and it begins again.
//
// Invariant: nothing of a run that has scouted is committed or answered. TestARunThatHasScoutedNeverCommits checks that.

// maxSerialWait is that time. Scouting is in vain where each key depends on the last, so each run waits twice as long as the one before.
const maxSerialWait = 25 * time.Millisecond

// ErrUnread ends a command of a run that scouts, if it needs a page. The run should go on with any reply.
var ErrUnread = errors.New("the page has yet to be read")

// errForesaw ends a run, and its batch, that may have run out of memory for values which it did not need.
var errForesaw = errors.New("the run has read keys ahead, and is too large")

// readAlone puts key in the view, unless the run scouts.
func (k *Keys) readAlone(key []byte) (known bool, err error) {
	_, known = k.view[string(key)]
	if known || k.job.frugal || k.serialWait < maxSerialWait<<k.scoutings {
		waited := k.waited
		err = k.fetch([][]byte{key})
		k.serialWait += k.waited - waited
		return true, err
	}
	known, err = k.guess(key, false)
	if known || err != nil {
		return known, err
	}
	k.unread = append(k.unread, key)
	if wire.IsPage(key) { // A tree cannot do without it.
		return false, ErrUnread
	}
	return false, nil
}

// Scoutings returns how many runs before this one have only scouted, since the program last lost a race.
func (k *Keys) Scoutings() int { return k.scoutings }

// interpret runs k's program until a run has not scouted.
func (k *Keys) interpret() (reply []byte, err error) {
	j, ahead := k.job, slices.DeleteFunc(k.job.footprint.reads, k.mayGuess)
	if j.frugal {
		ahead = nil
	}
	for keys := append(slices.Clip(j.Keys), ahead...); ; keys = ahead {
		k.foresaw = k.foresaw || len(ahead) > 0
		k.run = run{began: clock.Now(), used: map[string]*use{}, conditions: slices.Clip(j.Conditions)}
		if err = k.fetch(keys); err == nil || err == ErrTooLarge { // If the interpreter meets that too, it words it.
			reply, err = k.runner.interpret(j.Code, k)
		}
		if k.hasCore {
			<-k.cores
		}
		_, isSlow := err.(slowKey)
		switch {
		case k.tooLarge && k.foresaw:
			return nil, errForesaw
		case len(k.unread) == 0 || isSlow:
			return reply, err
		}
		ahead, k.scoutings, k.Rights = k.unread, k.scoutings+1, nil
		k.Release(k.reserved - k.viewBytes)
	}
}
