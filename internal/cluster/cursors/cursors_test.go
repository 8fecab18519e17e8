package cursors

import (
	"container/list"
	"fmt"
	"math/rand/v2"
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

func checkInvariant(t *testing.T, table *Table) {
	t.Helper()
	bytes := 0
	for _, in := range []*list.List{&table.unused, &table.used} {
		for place := in.Front(); place != nil; place = place.Next() {
			e := place.Value.(*entry)
			if e.in != in || table.entries[e.cursor] != place {
				t.Fatalf("cursor %d is not listed where the table has it", e.cursor)
			}
			bytes += e.size()
		}
	}
	if listed := table.unused.Len() + table.used.Len(); listed != len(table.entries) || bytes != table.bytes {
		t.Fatalf("%d cursors of %d bytes are listed, but the table counts %d and %d", listed, bytes, len(table.entries), table.bytes)
	}
}

func TestAnyUseKeepsTheInvariant(t *testing.T) {
	table, rng := NewTable(30*entryBytes), rand.New(rand.NewPCG(1, 2))
	var issued []Cursor
	for range 1000 {
		issued = append(issued, table.Save(1, make([]byte, rng.IntN(entryBytes))))
		table.Use(issued[max(len(issued)-1-rng.IntN(40), 0)])
		checkInvariant(t, table)
	}
}
