package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerWaitsOnlyForAnAnswerThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		write := func(get bool, want time.Duration) {
			t.Helper()
			if get {
				p.expectAnswer()
			}
			start := time.Now()
			if p.linger(); time.Since(start) != want {
				t.Fatalf("waited %v, want %v", time.Since(start), want)
			}
		}
		write(false, 0)
		write(true, 0) // A write's answer is slow, so nothing waits for it.
		time.AfterFunc(maxLinger/10, p.answered)
		write(true, maxLinger/10)
		p.answered()
		write(true, 0)
		write(false, maxLinger)
		write(false, 0)
	})
}
