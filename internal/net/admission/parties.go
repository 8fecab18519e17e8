package admission

// A Party stands for some of the callers that share a Turnstile, such as the Redis clients with one credential. Zero is nobody in particular.
type Party uint32

// parties keeps one party from shutting the others out of a Turnstile. While most of a long queue is that party's, the
// others' calls pass it in a queue of their own. The two queues get equal parts of the credit, if both want as much.
type parties[T any] struct {
	queued  map[Party]Cost // In the Turnstile's queue. It has no zero, as key or as value.
	largest Party          // The last that was seen to have more there than the largest before it.

	passing     []waiting[T] // Oldest first.
	passingCost Cost
	owed        Cost // To passing, for the last call that the other queue has had. It is negative if passing has had more.
}

func (p *parties[T]) count(party Party, cost Cost) {
	if party == 0 {
		return
	}
	if p.queued == nil {
		p.queued = map[Party]Cost{}
	}
	switch sum := p.queued[party] + cost; {
	case sum == 0:
		delete(p.queued, party)
	case sum > p.queued[p.largest]:
		p.largest = party
		fallthrough
	default:
		p.queued[party] = sum
	}
}

func (g *Turnstile[T]) mayPass(party Party) bool {
	most := g.parties.queued[g.parties.largest]
	return party != g.parties.largest && most > g.limit() && most > (g.queued+g.parties.passingCost)/2
}

func (p *parties[T]) pass(w waiting[T]) {
	p.passing, p.passingCost = append(p.passing, w), p.passingCost+w.cost
}

func (p *parties[T]) pop(newest bool) (w waiting[T]) {
	w, p.passing = take(p.passing, newest)
	p.passingCost -= w.cost
	return w
}
