package program

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file has the keys that an earlier run of a program has met, which has scouted or lost a race. The next may need none of them.
// So none is read until that does need one, and then those after it are read beside it, as spares.
//
// Invariant: a spare that fails or is slow is only left out of the view. TestAProgramDoesNotDependOnKeysThatItOnlyScouted checks that.

type hints struct {
	keys    [][]byte // In the order in which they were met.
	places  map[string]int
	shunned []ranges.Span // These have left out a spare, and get no more but beside a key of their own.
}

func (h *hints) has(key []byte) bool {
	_, found := h.places[string(key)]
	return found
}

func (h *hints) add(keys [][]byte) {
	for _, key := range keys {
		if h.places == nil {
			h.places = make(map[string]int, len(keys))
		}
		if !h.has(key) {
			h.places[string(key)], h.keys = len(h.keys), append(h.keys, key)
		}
	}
}

// keepAsHints adds some, if the node has room.
func (k *Keys) keepAsHints(keys [][]byte) {
	bytes := 0
	for _, key := range keys {
		bytes += len(key) + keyBytes/4
	}
	if k.Reserve(bytes) == nil {
		k.viewBytes, k.foresaw = k.viewBytes+bytes, true
		k.hints.add(keys)
	}
}

// sparesFor returns what to read beside some keys that the run needs.
func (k *Keys) sparesFor(needed []wire.Request) (spares []wire.Request) {
	if len(needed) == 0 || !k.hints.has(needed[0].Key) {
		return nil
	}
	first := needed[0].Key
	after := k.hints.keys[k.hints.places[string(first)]+1:]
	for _, key := range after[:min(len(after), maxOpenReads-len(needed))] {
		_, known := k.view[string(key)]
		if known || asksFor(needed, key) || slices.ContainsFunc(k.hints.shunned, func(s ranges.Span) bool { return s.Contains(key) && !s.Contains(first) }) {
			continue
		}
		req := wire.Request{Op: wire.Get, Key: key}
		if _, isSlow := k.runner.slowAmong(k.job, []wire.Request{req}); !isSlow {
			spares, k.foresaw = append(spares, req), true
		}
	}
	return spares
}

// shun notes that a spare has been left out.
func (k *Keys) shun(key []byte) {
	if span := k.runner.node.SpanOf(key); !slices.Contains(k.hints.shunned, span) {
		k.hints.shunned = append(k.hints.shunned, span)
	}
}
