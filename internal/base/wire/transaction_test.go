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

func TestATransactionMayHaveThreeMiBOnOneKeyWithItsOverhead(t *testing.T) {
	for _, puts := range []int{3, MaxTransactionItems} {
		var full Transaction
		for range puts {
			full.Steps = append(full.Steps, Step{Op: Put, Key: []byte("k"), Value: make([]byte, 3<<20/puts-len("k")-36)})
		}
		if err := full.Check(); err != nil {
			t.Errorf("%d puts with 3 MiB of keys and values are refused: %v", puts, err)
		}
		full.Steps[0].Value = full.Steps[0].Value[:len(full.Steps[0].Value)-len("k")-20]
		full.Conditions = []Condition{{Test: Absent, Key: []byte("k")}}
		full.Steps = full.Steps[:min(puts, MaxTransactionItems-1)]
		if err := full.Check(); err != nil {
			t.Errorf("with a condition, %d puts are refused: %v", puts, err)
		}
		full.Steps[0].Value = append(full.Steps[0].Value, 0)
		if err := full.Check(); puts < MaxTransactionItems && err == nil {
			t.Errorf("%d puts may have a byte more", puts)
		}
	}
}

func TestAMisplacedTimeToLiveIsNamed(t *testing.T) {
	for _, o := range []Options{{TTL: time.Hour}, {Flags: KeepTTL}} {
		if err := (&Request{Op: Increment, Options: o}).CheckSizes(); !strings.Contains(fmt.Sprint(err), "time to live") {
			t.Errorf("%+v: %v", o, err)
		}
	}
}
