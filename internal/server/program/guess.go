package program

import (
	"errors"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// This file spares a run the round trip that confirms each read. Even a run that only reads, or whose script fails, answers
// only once its Commit has tested all that it saw. So a stale value costs another run, and never a wrong answer.
// The exception is a run that ends at a limit of size, which is repeated without guesses. guess_test.go checks both.

// errGuessed ends such a run, and its batch.
var errGuessed = errors.New("the reply rests on values that are neither confirmed nor tested")

// guess puts a key in the view if this node has it at hand. It does so only in the range of the first key, which the Commit needs anyway.
// Whether any other answers must show in a read, which holds up no queue. See setAside.
// Only a key that is needed alone may come from the disk, since reads go side by side and guesses do not.
func (k *Keys) guess(key []byte, alone bool) (known bool, _ error) {
	if !k.mayGuess(key) {
		return false, nil
	}
	began := clock.Now()
	value, found, known := k.runner.node.Guess(key, alone && began < k.until)
	k.waited += clock.Now().Sub(began)
	if !known {
		return false, nil
	}
	k.guessed = true
	if err := k.reserveForView(value); err != nil {
		return false, err
	}
	k.view[string(key)] = state{Held: statemachine.Held{Value: value, Found: found}, guessed: true}
	return true, nil
}

func (k *Keys) mayGuess(key []byte) bool {
	return !k.job.wary && k.runner.node.SpanOf(k.job.req.Key).Contains(key)
}
