package cursors

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestACursorNamesItsNodeAndFitsAFloat(t *testing.T) {
	for _, node := range []ranges.NodeID{1, 4095, 4096, 1<<32 - 1} {
		table := NewTable(1 << 20)
		c := table.Save(node, []byte("k"))
		if c == 0 || c >= 1<<53 || !c.MayBeOf(node) || c.MayBeOf(node+1) {
			t.Errorf("%v issued %d", node, c)
		}
		for range 2 {
			if key, _ := table.Use(c); string(key) != "k" {
				t.Errorf("the cursor stands for %q", key)
			}
		}
		if _, found := NewTable(1 << 20).Use(c); found {
			t.Error("a cursor outlived its table")
		}
	}
}

func TestAFastScanDoesNotPushOutASlowOne(t *testing.T) {
	table := NewTable(100 * entryBytes)
	slow := table.Save(1, []byte("slow"))
	for i := range 10_000 {
		table.Use(table.Save(1, fmt.Append(nil, i)))
	}
	if key, _ := table.Use(slow); string(key) != "slow" {
		t.Errorf("the slow scan would go on from %q", key)
	}
}

func TestAbandonedScansAreBoundedAndLeaveRoomToRetry(t *testing.T) {
	const limit = 100 * (entryBytes + 4096)
	table, key := NewTable(limit), make([]byte, 4096)
	first := table.Save(1, key)
	for range 1000 {
		table.Save(1, key)
	}
	if _, found := table.Use(first); found || table.bytes > limit || len(table.entries) != 100 {
		t.Fatalf("%d cursors take %d bytes", len(table.entries), table.bytes)
	}
	retried := table.Save(1, key)
	table.Use(retried)
	for range 10 {
		table.Use(table.Save(1, key))
	}
	if _, found := table.Use(retried); !found {
		t.Error("a cursor was forgotten as soon as it had been used")
	}
}
