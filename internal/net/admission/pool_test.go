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
			granted += p.Heard(&members[i]).Share
		}
		if granted > fullPool {
			t.Errorf("%d is granted of a pool of %d", granted, fullPool)
		}
		for range 2 * reviewsPerHeadcount {
			p.Review(0, 0)
		}
	}
	p.Heard(&members[0])
	if share := p.Heard(&members[0]).Share; share != fullPool {
		t.Errorf("idle connections leave the only active one a share of %d", share)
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
	if got, want := p.Grant(), (Grant{Share: leastPool, Congested: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// A hundred connections each have a call of 1 MiB in flight, which is fifty times their share.
func TestSmallCallsGetAShareLikeLargeOnes(t *testing.T) {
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
	if share := p.Heard(&members[0]).Share; share < large/3 || share > large/2+p.BareShare() {
		t.Errorf("beside calls that cost %d, the share is %d", large, share)
	}
	for range 2 * reviewsPerHeadcount {
		p.Review(1, 1)
		for i := range members {
			p.Heard(&members[i])
		}
	}
	if share := p.Grant().Share; share != leastPool/101 {
		t.Errorf("once they have ended, the share is %d", share)
	}
}
