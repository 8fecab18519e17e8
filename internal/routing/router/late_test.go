package router

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// An attempt that is in flight at the deadline turns a refusal into "unknown".
func TestRefusedWriteIsNotResentAtTheLastMoment(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	mustDo(t, r, increment("a"))
	c.Seen()
	c.Intercept(refuseAll(wire.Overloaded))
	_, done := begin(r, increment("a"), maxBackoff)
	<-done
	if attempts, _ := c.Seen(); len(attempts) > 1 {
		t.Fatalf("%d attempts", len(attempts))
	}
}

// A timeout of zero or less means a minute, so a deadline that has passed must not become one.
func TestWriteIsNotSentAfterItsDeadline(t *testing.T) {
	t.Parallel()
	c, r := start(t, 3)
	done := make(chan error, 1)
	submit := func(deadline clock.Time) error {
		r.SubmitUntil(new(increment("a")), deadline, receiverFunc(func(_ wire.Response, err error) { done <- err }))
		return <-done
	}
	err := submit(clock.Now())
	if attempts, _ := c.Seen(); !errors.Is(err, ErrNotApplied) || len(attempts) > 0 {
		t.Fatalf("a late write ended with %v after %d attempts", err, len(attempts))
	}
	if err := submit(clock.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
}
