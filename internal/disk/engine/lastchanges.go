package engine

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
)

// lastChanges finds the last change of each record in a journal. A map would miss the processor's cache three times
// for each change, one after another, while the committer takes no layer. Here the waits of many changes overlap.
type lastChanges struct {
	changes []byte
	seed    maphash.Seed
	slots   []lastChange // A hash table, of which at most half is used.
	used    int
	waiting []namedChange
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

func newLastChanges(changes []byte, expected int) *lastChanges {
	return &lastChanges{changes: changes, seed: maphash.MakeSeed(), slots: make([]lastChange, 2<<bits.Len(uint(expected+searchedTogether)))}
}

// note takes in the change at an offset, which is later than all so far.
func (l *lastChanges) note(at, nameEnd int) {
	name := l.changes[at+1 : nameEnd]
	l.waiting = append(l.waiting, namedChange{lastChange{maphash.Bytes(l.seed, name) | 1, at}, name})
	if len(l.waiting) == searchedTogether {
		l.settle()
	}
}

func (l *lastChanges) place(hash uint64) int { return int(hash>>1) & (len(l.slots) - 1) }

func (l *lastChanges) settle() {
	if 2*(l.used+len(l.waiting)) > len(l.slots) {
		l.grow()
	}
	var sum byte
	for _, c := range l.waiting {
		sum += l.changes[l.slots[l.place(c.hash)].at]
	}
	runtime.KeepAlive(sum)
	for _, c := range l.waiting {
		slot := l.find(c.hash, func(at int) bool { return bytes.HasPrefix(l.changes[at+1:], c.name) })
		if slot.hash == 0 {
			l.used++
		}
		*slot = c.lastChange
	}
	l.waiting = l.waiting[:0]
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
	l.slots = make([]lastChange, 2*len(old))
	for _, c := range old {
		if c.hash != 0 {
			*l.find(c.hash, func(int) bool { return false }) = c
		}
	}
}

// offsets returns those of the last changes, in order.
func (l *lastChanges) offsets() []int {
	l.settle()
	offsets := make([]int, 0, l.used)
	for _, c := range l.slots {
		if c.hash != 0 {
			offsets = append(offsets, c.at)
		}
	}
	slices.Sort(offsets)
	return offsets
}
