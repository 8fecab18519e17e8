package coordinator

import (
	"cmp"
	"sync"

	"github.com/drover-kv/drover/internal/cluster/membership"
)

// joins lets the nodes that join together share one change of the member list, which every member must fetch and save.
type joins struct {
	turn sync.Mutex // Held for a batch. It guards the outcomes.

	mu      sync.Mutex
	waiting []*join
}

// A listChange edits the member list.
type listChange = func(*membership.List) error

type join struct {
	change listChange
	done   bool
	err    error
}

// enter has update make change, along with any others that wait. A change that fails must leave the list as it was.
func (js *joins) enter(change listChange, update func(listChange) error) error {
	own := &join{change: change}
	js.mu.Lock()
	js.waiting = append(js.waiting, own)
	js.mu.Unlock()

	js.turn.Lock()
	defer js.turn.Unlock()
	if own.done {
		return own.err
	}
	js.mu.Lock()
	batch := js.waiting
	js.waiting = nil
	js.mu.Unlock()
	err := update(func(r *membership.List) error {
		for _, j := range batch {
			j.err = j.change(r)
		}
		return nil
	})
	for _, j := range batch {
		j.done, j.err = true, cmp.Or(j.err, err)
	}
	return own.err
}
