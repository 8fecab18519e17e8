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
	if got, want := p.GrantOf(0), (Grant{Portion: leastPool + p.rate, Congested: true}); got != want || p.rate > 100/5 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// Each write takes 130 ms for the node's work as a follower, however few there are.
func TestLatenessThatCreditCannotMendCostsNoThroughput(t *testing.T) {
	const perPeriod = 800 * WriteCost
	var p Pool
	for range 100 {
		p.Review(perPeriod, 0)
	}
	for range 100 {
		p.Review(perPeriod, perPeriod)
	}
	if credit, needed := p.GrantOf(0).Portion+perPeriod/2, perPeriod*130/100; credit < needed {
		t.Errorf("the credit is %d, and %d must be in flight", credit, needed)
	}
}

func TestMoreConnectionsBringAPartyNoMoreCredit(t *testing.T) {
	const hog, modest, connections = 1, 2, 512
	var p Pool
	for range connections {
		p.Heard(&Member{Party: hog})
	}
	p.Heard(&Member{Party: modest})
	if each, one := p.GrantOf(hog).Portion, p.GrantOf(modest).Portion; each*connections != fullPool/2 || one != fullPool/2 {
		t.Errorf("each of the hog's connections gets %d, and the other party's only one %d", each, one)
	}
}
