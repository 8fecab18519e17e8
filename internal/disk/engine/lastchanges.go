package engine

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/cores"
)

// lastChanges finds the last change of each record in a journal, and the last drop of each home. Its zero value works.
// A map would miss the processor's cache three times for each change, one after another. Here the waits of many changes overlap.
type lastChanges struct {
	changes []byte       // As far as they have been read.
	slots   []lastChange // A hash table, of which at most half is used.
	used    int
	dropped map[Home]int
}

// A change is a byte for its kind, the name of its record, and a value. No name begins with another.
type lastChange struct {
	hash uint64 // Of the name. It is odd, or zero in a free slot.
	at   int
}

type namedChange struct {
	lastChange
	name []byte
}

var nameSeed = maphash.MakeSeed()

// catchUp reads what has been appended to changes since its last call.
func (l *lastChanges) catchUp(changes []byte) {
	r, some := codec.NewReader(changes[len(l.changes):]), make([]namedChange, 0, searchedTogether)
	l.changes = changes
	if l.dropped == nil {
		l.dropped = map[Home]int{}
	}
	for r.More() {
		at := len(changes) - r.Len()
		kind := codec.Uint[OpKind](r)
		home, _ := readName(r)
		if name := changes[at+1 : len(changes)-r.Len()]; kind == Drop {
			l.dropped[home] = at
		} else {
			some = append(some, namedChange{lastChange{maphash.Bytes(nameSeed, name) | 1, at}, name})
		}
		r.Bytes()
		if len(some) == searchedTogether || !r.More() {
			l.note(some)
			some = some[:0]
		}
	}
}

func (l *lastChanges) place(hash uint64) int { return int(hash>>1) & (len(l.slots) - 1) }

func (l *lastChanges) note(some []namedChange) {
	cores.ShareOneIn(1024 / searchedTogether)
	if 2*(l.used+len(some)) > len(l.slots) {
		l.grow()
	}
	var sum byte
	for _, c := range some {
		sum += l.changes[l.slots[l.place(c.hash)].at]
	}
	runtime.KeepAlive(sum)
	for _, c := range some {
		slot := l.find(c.hash, func(at int) bool { return bytes.HasPrefix(l.changes[at+1:], c.name) })
		if slot.hash == 0 {
			l.used++
		}
		*slot = c.lastChange
	}
}

// find returns the slot with that hash whose change is of the same record, or else a free one.
func (l *lastChanges) find(hash uint64, sameRecord func(at int) bool) *lastChange {
	for i := l.place(hash); ; i = (i + 1) & (len(l.slots) - 1) {
		if slot := &l.slots[i]; slot.hash == 0 || slot.hash == hash && sameRecord(slot.at) {
			return slot
		}
	}
}

func (l *lastChanges) grow() {
	old := l.slots
	l.slots = make([]lastChange, max(2*len(old), 4*searchedTogether))
	for _, c := range old {
		if c.hash != 0 {
			*l.find(c.hash, func(int) bool { return false }) = c
		}
	}
}

// offsets returns those of the last changes, in order.
func (l *lastChanges) offsets() []int {
	offsets := make([]int, 0, l.used)
	for _, c := range l.slots {
		if c.hash != 0 {
			offsets = append(offsets, c.at)
		}
	}
	slices.Sort(offsets)
	return offsets
}
