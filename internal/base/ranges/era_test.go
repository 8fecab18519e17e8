package ranges

import "testing"

func TestErasRiseThroughMergesAndRecoveries(t *testing.T) {
	for _, c := range []struct {
		left, right Generation
		recovery    Recovery
	}{
		{7, 9, 0},
		{7, Recovery(3).FirstGeneration() + 2, 3},
		{Recovery(5).Era().First(), (Recovery(4).Era() + 1000).First(), 5},
	} {
		parts, _ := InitialDescriptor(FirstRange, 1, 2, 3).Split([]string{"m"}, 3)
		parts[0].Generation, parts[1].Generation = c.left, c.right
		merged, err := parts[0].Merge(parts[1], 4)
		if err != nil {
			t.Fatal(err)
		}
		g := merged.Generation
		if !merged.Replaces(parts[0]) || !merged.Replaces(parts[1]) || g.Recovery() != c.recovery || g.Era() >= (c.recovery+1).Era() {
			t.Errorf("%v comes from %v", merged, parts)
		}
		if g.Rebuilt() || !g.JustMerged() || merged.Renewed().Generation.JustMerged() {
			t.Errorf("%v does not show that a merge has just made it", merged)
		}
	}
}

func TestAMergeNeedsNeighboursAndAnEra(t *testing.T) {
	parts, _ := InitialDescriptor(FirstRange, 1, 2, 3).Split([]string{"g", "p"}, 3)
	if merged, err := parts[0].Merge(parts[2], 5); err == nil {
		t.Errorf("%v leaves out a range", merged)
	}
	parts[1].Generation = mergeMask.First()
	if merged, err := parts[0].Merge(parts[1], 5); err == nil {
		t.Errorf("%v has run into the next recovery", merged)
	}
}
