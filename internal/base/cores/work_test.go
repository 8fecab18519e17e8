package cores

import (
	"testing"
	"time"
)

func TestWorkLeavesOutWaits(t *testing.T) {
	const work, wait = 5 * time.Millisecond, 200 * time.Millisecond
	took := Work(func() {
		for began := threadTime(); threadTime()-began < work; {
		}
		time.Sleep(wait)
	})
	if took < work || took > wait/2 {
		t.Errorf("%v of work and %v of waiting count as %v", work, wait, took)
	}
}
