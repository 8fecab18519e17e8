package admission

import "testing"

func TestConnectionsThatWakeTogetherShareOnePool(t *testing.T) {
	var p Pool
	members := make([]Member, 2000)
	for range members {
		p.Open()
	}
	for range 2 {
		var granted Cost
		for i := range members {
			granted += p.Heard(&members[i]).Portion
		}
		if granted > fullPool {
			t.Errorf("%d is granted of a pool of %d", granted, fullPool)
		}
		for range 2 * reviewsPerHeadcount {
			p.Review(0, 0)
		}
	}
	p.Heard(&members[0])
	if portion := p.Heard(&members[0]).Portion; portion != fullPool {
		t.Errorf("idle connections leave the only active one a portion of %d", portion)
	}
}

// A starved node answers all the calls of a round at its end, and none in the periods between.
func TestLongRoundsShrinkThePool(t *testing.T) {
	var p Pool
	for range 20 {
		p.Review(100, 100)
		for range 4 {
			p.Review(0, 0)
		}
	}
	if got, want := p.Grant(), (Grant{Portion: leastPool, Congested: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// A hundred connections each have a call of 1 MiB in flight, which is fifty times their portion.
func TestSmallCallsGetAPortionLikeLargeOnes(t *testing.T) {
	var p Pool
	members, large := make([]Member, 101), CostOf(true, 1<<20)
	for range 3 * reviewsPerHeadcount {
		p.Review(1, 1)
		for i := range members {
			p.Heard(&members[i])
			if i > 0 {
				p.Sent(&members[i], large)
			}
		}
	}
	if portion := p.Heard(&members[0]).Portion; portion < large/3 || portion > large/2+p.BarePortion() {
		t.Errorf("beside calls that cost %d, the portion is %d", large, portion)
	}
	for range 2 * reviewsPerHeadcount {
		p.Review(1, 1)
		for i := range members {
			p.Heard(&members[i])
		}
	}
	if portion := p.Grant().Portion; portion != leastPool/101 {
		t.Errorf("once they have ended, the portion is %d", portion)
	}
}
