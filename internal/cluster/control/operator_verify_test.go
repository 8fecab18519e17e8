package control

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/kv/replica"
)

func TestVerifyTakesNoLongerOnMoreNodesOfTheSameSize(t *testing.T) {
	const batchesEach = 4
	for _, nodes := range []int{3, 80} {
		var checks []*check
		for i := range nodes * batchesEach {
			k := &check{waiting: []ranges.NodeID{1}}
			k.Leader, k.Bytes = ranges.NodeID(1+i%nodes), batchBytes
			checks = append(checks, k)
		}
		virtual.Test(t, func(t *testing.T) {
			began := time.Now()
			inBatches(checks, func(ranges.NodeID, []*check, int64) { time.Sleep(time.Second) })
			// Any quicker, and a leader had two batches at once.
			if took := time.Since(began); took != batchesEach*time.Second {
				t.Errorf("%d nodes took %v", nodes, took)
			}
		})
	}
}

func TestOnlyChecksumsAtOneIndexAreCompared(t *testing.T) {
	for _, c := range []struct {
		third           replica.Checksum
		differs, failed bool
	}{
		{third: replica.Checksum{Index: 3, Sum: 7}},
		{third: replica.Checksum{Index: 3, Sum: 8}, differs: true},
		{third: replica.Checksum{Index: 4, Sum: 8}, failed: true},
	} {
		k := check{sums: map[ranges.NodeID]replica.Checksum{1: {Index: 3, Sum: 7}, 2: {Index: 3, Sum: 7}, 3: c.third}}
		if mismatch := k.compare(); (mismatch != "") != c.differs || (k.failure != "") != c.failed || k.agree() != (!c.differs && !c.failed) {
			t.Errorf("%+v gave the mismatch %q, and the failure %q", c, mismatch, k.failure)
		}
	}
	k := check{sums: map[ranges.NodeID]replica.Checksum{1: {Index: 3, Sum: 7}, 2: {Index: 3, Sum: 8}, 3: {Index: 4, Sum: 9}}}
	if k.compare() == "" {
		t.Error("a checksum at another index hides that two differ")
	}
}
