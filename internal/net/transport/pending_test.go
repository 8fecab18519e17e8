package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASecondAnswerFindsNoLaterRequestInItsSlot(t *testing.T) {
	var table pendingTable
	first := table.nextID()
	table.add(pending{waiter: make(waiter)})
	if _, ok := table.remove(first); !ok {
		t.Fatal("the request was not found")
	}
	_, again := table.remove(first)
	second := table.nextID()
	table.add(pending{waiter: make(waiter)})
	_, stale := table.remove(first)
	_, zero := table.remove(0)
	if again || stale || zero || table.len() != 1 {
		t.Errorf("an ID that is not pending was found: %v, %v, %v", again, stale, zero)
	}
	if _, ok := table.remove(second); !ok || table.len() != 0 {
		t.Error("the later request was lost")
	}
}

func TestNoIDIsGivenOutTwice(t *testing.T) {
	var table pendingTable
	var open []uint64
	rng, given, w := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}, make(waiter)
	for range 3 {
		for table.len() < maxOpenCalls {
			id := table.nextID()
			if id == 0 || given[id] {
				t.Fatalf("ID %d was given out, though it is zero or used", id)
			}
			table.add(pending{waiter: w})
			given[id], open = true, append(open, id)
		}
		open = slices.DeleteFunc(open, func(id uint64) bool {
			if rng.IntN(2) == 0 {
				return false
			}
			if _, ok := table.remove(id); !ok {
				t.Fatalf("request %d was lost", id)
			}
			return true
		})
	}
}
