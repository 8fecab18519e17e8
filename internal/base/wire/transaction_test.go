package wire

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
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

func TestATransactionMayHaveThreeMiBOnOneKey(t *testing.T) {
	if knownbug.Expect(t, "limit-on-one-key-counts-the-encoding", "3 MiB of keys and values are refused: .* on one key") {
		return
	}
	for _, puts := range []int{3, MaxTransactionItems} {
		var full Transaction
		for range puts {
			full.Steps = append(full.Steps, Step{Op: Put, Key: []byte("k"), Value: make([]byte, 3<<20/puts-len("k"))})
		}
		if err := full.Check(); err != nil {
			t.Errorf("%d puts with 3 MiB of keys and values are refused: %v", puts, err)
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
