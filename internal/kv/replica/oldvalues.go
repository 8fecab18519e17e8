package replica

import (
	"bytes"
	"sync"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// OldValues keeps the latest results of writes with wire.ReturnOld that are too long for their sessions.
// A retry should get the value if the first answer was lost, or is slower than the retry's. Every replica
// keeps what it applies, since any of them may come to lead. A write that must get it sets wire.Options.Room.
//
// This is no part of a range's state. The zero OldValues keeps nothing. It is safe for concurrent use.
type OldValues struct {
	MaxBytes int64

	mu      sync.Mutex
	results map[wire.WriteID]statemachine.Result
	order   []wire.WriteID // The oldest first.
	bytes   int64
}

// oldValueOverhead is about what a result takes besides its value.
const oldValueOverhead = 192

func (o *OldValues) keep(id wire.WriteID, result statemachine.Result) {
	size := int64(len(result.Value) + oldValueOverhead)
	if size > o.MaxBytes {
		return
	}
	result.Value = bytes.Clone(result.Value) // It may be part of an entry.
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, kept := o.results[id]; kept {
		return
	} else if o.results == nil {
		o.results = map[wire.WriteID]statemachine.Result{}
	}
	o.results[id], o.order, o.bytes = result, append(o.order, id), o.bytes+size
	for ; o.bytes > o.MaxBytes; o.order = o.order[1:] {
		o.bytes -= int64(len(o.results[o.order[0]].Value) + oldValueOverhead)
		delete(o.results, o.order[0])
	}
}

// restore returns the first result of write id in place of wire.ValueLost, if it is still kept.
func (o *OldValues) restore(id wire.WriteID, result statemachine.Result) statemachine.Result {
	if result.Code != wire.ValueLost {
		return result
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if first, kept := o.results[id]; kept {
		return first
	}
	return result
}

// keepLong takes the long values that an entry's writes have returned, by their places in it.
func (o *OldValues) keepLong(writes statemachine.Writes, results map[int]statemachine.Result) {
	place := 0
	for w := range writes.All() {
		if result, long := results[place]; long && w.Options.Room == 0 {
			o.keep(w.ID, result)
		}
		place++
	}
}
