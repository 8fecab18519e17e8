package resp

import "testing"

func sentAt(g *guard, place, arrived uint64, atBreak bool) {
	g.sending(place, func() (uint64, bool) { return arrived, atBreak })
}

func wantRefusals(t *testing.T, g *guard, offsets []uint64, want bool) {
	t.Helper()
	for _, offset := range offsets {
		if g.refuses(offset) != want {
			t.Fatalf("the command at byte %d is refused: %v", offset, !want)
		}
	}
}

func TestWhatHadArrivedWhenAnErrorWasSentIsRefused(t *testing.T) {
	var g guard
	wantRefusals(t, &g, []uint64{0}, false)
	g.fail(1)
	wantRefusals(t, &g, []uint64{1}, true)
	sentAt(&g, 1, 4, true)
	wantRefusals(t, &g, []uint64{2, 3}, true)
	wantRefusals(t, &g, []uint64{4, 5}, false)
}

func TestAllIsRefusedUntilRepliesAreSentAtABreak(t *testing.T) {
	var g guard
	g.fail(2)
	sentAt(&g, 1, 2, true) // The error is not among those.
	for i := range uint64(100) {
		wantRefusals(t, &g, []uint64{2 + i}, true)
		sentAt(&g, 3+i, 3+i, false)
	}
	sentAt(&g, 103, 103, true)
	wantRefusals(t, &g, []uint64{103}, false)
}

func TestRefusalsDoNotKeepEachOtherAlive(t *testing.T) {
	var g guard
	g.fail(1)
	sentAt(&g, 1, 3, true)
	for offset := uint64(1); offset < 3; offset++ {
		wantRefusals(t, &g, []uint64{offset}, true)
		g.fail(offset + 1)
		sentAt(&g, offset+1, 10, true)
	}
	wantRefusals(t, &g, []uint64{3}, false)
}
