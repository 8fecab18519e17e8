package sizes

import "testing"

func TestAGuessForgetsItsFirstAndFollowsTheValues(t *testing.T) {
	const first, short, long = 1 << 20, 100, 80_000
	var g Guess
	if g.Usual(first) != first || g.Most(first) != first {
		t.Fatalf("it begins at %d and %d", g.Usual(first), g.Most(first))
	}
	for range 2 {
		for range 150 {
			g.See(short)
		}
		if usual := g.Usual(first); usual < short-memory || usual > short+memory || g.Most(first) != short {
			t.Fatalf("after short values it has %d and %d", usual, g.Most(first))
		}
		g.See(long)
		if usual := g.Usual(first); usual < long/10 || usual > long/4 || g.Most(first) != long {
			t.Fatalf("after one long value it has %d and %d", usual, g.Most(first))
		}
	}
}
