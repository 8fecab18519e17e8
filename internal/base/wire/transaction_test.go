package wire

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestCheckingALargeTransactionCopiesNoKey(t *testing.T) {
	var large Transaction
	for i := range 4000 {
		large.Steps = append(large.Steps, Step{Op: Put, Key: fmt.Appendf(nil, "%04000d", i)})
	}
	var err error
	if n := testing.AllocsPerRun(1, func() { err = large.Check() }); err != nil || int(n) >= len(large.Steps)/2 {
		t.Errorf("%v, after %v allocations", err, n)
	}
}

func TestAMisplacedTimeToLiveIsNamed(t *testing.T) {
	for _, o := range []Options{{TTL: time.Hour}, {Flags: KeepTTL}} {
		if err := (&Request{Op: Increment, Options: o}).CheckSizes(); !strings.Contains(fmt.Sprint(err), "time to live") {
			t.Errorf("%+v: %v", o, err)
		}
	}
}
