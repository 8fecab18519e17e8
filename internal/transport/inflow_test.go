package transport

import "testing"

func TestOnlyAClientThatKeepsBatchingIsStreaming(t *testing.T) {
	for _, c := range []struct {
		frames []int
		want   bool
	}{
		{[]int{6, 4, 7, 5, 6, 5, 8, 6, 1}, true},
		{[]int{1, 2, 1, 3, 1, 1, 2, 1, 4}, false},
		{[]int{1, 1, 1, 1, 1, 1, 1, 1, 500}, false},
	} {
		var f inflow
		for _, items := range c.frames {
			f.add(items)
		}
		if f.streaming() != c.want {
			t.Errorf("frames of %v items: streaming is not %v", c.frames, c.want)
		}
	}
}
