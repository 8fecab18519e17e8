package store

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A round of the trio lasts 500 µs, and a sync that begins in one has ended by the next.
func TestOnlyABusyLogLeavesGapsBetweenItsSyncs(t *testing.T) {
	const rounds = 100
	for _, c := range []struct{ writesPerRound, least, most int }{
		{writesPerRound: 1, least: 0, most: 0},
		{writesPerRound: 30, least: rounds/2 - 5, most: rounds/2 + 5},
	} {
		trio := newTrio(t, 300)
		log, putOff := trio.members[0].store.node.Log, 0
		for range rounds {
			for range c.writesPerRound {
				trio.submit(wire.Put, trio.rand.IntN(len(trio.leaders)))
			}
			trio.round()
			if log.Unsynced() > 0 && trio.members[0].store.disk.syncingSince == 0 {
				putOff++
			}
		}
		if putOff < c.least || putOff > c.most {
			t.Errorf("with %d writes in each of %d rounds, %d syncs were put off", c.writesPerRound, rounds, putOff)
		}
	}
}
