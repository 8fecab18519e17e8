package resident

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

func loading(v int64) func() (*int64, error) { return func() (*int64, error) { return &v, nil } }

func cost(v *int64) int64 { return *v }

func TestWhatIsUsedOutlastsWhatIsNot(t *testing.T) {
	p := Pool[int64]{Limit: 4, Cost: cost}
	var hot Slot[int64]
	for range 100 {
		_, _ = p.Get(&hot, loading(1))
		p.Put(new(Slot[int64]), new(int64(1)))
	}
	if p.Loads() != 1 || p.Total() != 4 {
		t.Fatal(p.Loads(), p.Total())
	}
	if v, _ := p.Get(new(Slot[int64]), loading(9)); *v != 9 || p.Total() != 9 || hot.Peek() != nil {
		t.Fatal("a value over the limit must stay, and alone")
	}
}

func TestAFailedLoadIsTriedAgain(t *testing.T) {
	p, failure := Pool[int64]{Limit: 4, Cost: cost}, errors.New("no")
	var s Slot[int64]
	if _, err := p.Get(&s, func() (*int64, error) { return new(int64), failure }); err != failure {
		t.Fatal(err)
	}
	if v, err := p.Get(&s, loading(2)); err != nil || *v != 2 {
		t.Fatal(err)
	}
}

func TestEachValueIsEvictedOnce(t *testing.T) {
	var evicted atomic.Int64
	p := Pool[int64]{Limit: 20, Cost: cost, Evicted: func(*int64) { evicted.Add(1) }}
	var slots [10]Slot[int64]
	var users sync.WaitGroup
	for seed := range uint64(4) {
		users.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 5000 {
				i := rng.Int64N(10)
				if v, _ := p.Get(&slots[i], loading(i)); *v != i || p.Total() > p.Limit {
					t.Errorf("slot %d has %d, and the pool %d", i, *v, p.Total())
				}
				p.Forget(&slots[rng.IntN(10)])
			}
		})
	}
	users.Wait()
	p.Clear()
	if evicted.Load() != p.Loads() || p.Total() != 0 {
		t.Fatal(evicted.Load(), p.Loads(), p.Total())
	}
}
