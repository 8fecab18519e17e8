// Package versions checks answers about a row of keys that are only put and read,
// with values of one size. It is the workload's checker in small, cheap enough for
// a million answers a second, and for stores other than Drover.
//
// A key has one write open at most, so its versions apply in the order issued.
package versions

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// A Version counts the writes to one key. Zero stands for a missing key.
type Version uint32

// A Row is what is known of its keys. It is safe for concurrent use.
type Row struct {
	prefix     string
	seed       uint64
	valueBytes int
	keys       []ledger

	mu         sync.Mutex
	undecided  map[write]bool // Writes that failed, and so may apply at any time.
	violations int
	examples   []string
}

type ledger struct {
	writing atomic.Bool
	issued  atomic.Uint32
	floor   atomic.Uint32 // The newest version that was acknowledged or read.
}

type write struct {
	key     int
	version Version
}

// NewRow returns a row of keys that are all missing. valueBytes is a multiple of 8.
func NewRow(prefix string, seed uint64, keys, valueBytes int) *Row {
	return &Row{prefix: prefix, seed: seed, valueBytes: valueBytes, keys: make([]ledger, keys), undecided: map[write]bool{}}
}

// Len returns the number of keys.
func (r *Row) Len() int { return len(r.keys) }

// Key returns the name of a key. Names sort as their numbers do.
func (r *Row) Key(key int) []byte {
	const zeros = "000000000"
	b := append(append(make([]byte, 0, len(r.prefix)+len(zeros)), r.prefix...), zeros...)
	for i := len(b) - 1; key > 0; i, key = i-1, key/10 {
		b[i] = '0' + byte(key%10)
	}
	return b
}

// Begin issues a key's next value, unless a write to it is open. End must follow.
func (r *Row) Begin(key int) (value []byte, ok bool) {
	l := &r.keys[key]
	if !l.writing.CompareAndSwap(false, true) {
		return nil, false
	}
	w := write{key, Version(l.issued.Add(1))}
	value = make([]byte, r.valueBytes)
	for i := 0; i < len(value); i += 8 {
		binary.LittleEndian.PutUint64(value[i:], r.word(w, i))
	}
	return value, true
}

// word returns the 8 bytes at an offset of a value: first its name, and then
// noise that no compression can shrink.
func (r *Row) word(w write, offset int) uint64 {
	name := uint64(w.key)<<32 | uint64(w.version)
	if offset == 0 {
		return name
	}
	n := (name+r.seed)*0xbf58476d1ce4e5b9 + uint64(offset)*0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(n, n^0xd1b54a32d192ed03)
	return hi ^ lo
}

// End ends the open write to a key.
func (r *Row) End(key int, acknowledged bool) {
	l := &r.keys[key]
	if v := Version(l.issued.Load()); acknowledged {
		l.raise(v)
	} else {
		r.mu.Lock()
		r.undecided[write{key, v}] = true
		r.mu.Unlock()
	}
	l.writing.Store(false)
}

func (l *ledger) raise(v Version) {
	for {
		if old := l.floor.Load(); old >= uint32(v) || l.floor.CompareAndSwap(old, uint32(v)) {
			return
		}
	}
}

// Floor returns the oldest version that a read sent from now on may return.
func (r *Row) Floor(key int) Version { return Version(r.keys[key].floor.Load()) }

// Check checks what a read returned: nil for a missing key. floor is from before
// the read was sent.
func (r *Row) Check(key int, floor Version, value []byte) {
	w, ok := r.writeOf(key, value)
	switch l := &r.keys[key]; {
	case !ok || w.version > Version(l.issued.Load()):
		r.Violation(key, "%d bytes that were never written to this key: %.16x", len(value), value)
	case w.version >= floor:
		l.raise(w.version)
	case !r.isUndecided(w):
		r.Violation(key, "version %d is stale: %d was acknowledged or read before this was sent", w.version, floor)
	}
}

func (r *Row) writeOf(key int, value []byte) (w write, ok bool) {
	if len(value) != r.valueBytes {
		return write{key: key}, value == nil
	}
	w = write{key, Version(binary.LittleEndian.Uint32(value))}
	var differs uint64
	for i := 0; i < len(value); i += 8 {
		differs |= binary.LittleEndian.Uint64(value[i:]) ^ r.word(w, i)
	}
	return w, differs == 0 && w.version > 0
}

func (r *Row) isUndecided(w write) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.undecided[w]
}

// Violation counts an answer that no correct store could have given.
func (r *Row) Violation(key int, format string, args ...any) {
	const examples = 5
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violations++
	if len(r.examples) < examples {
		r.examples = append(r.examples, fmt.Sprintf("%s: %s", r.Key(key), fmt.Sprintf(format, args...)))
	}
}

// Violations returns how many there have been, and the first few.
func (r *Row) Violations() (count int, examples []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.violations, slices.Clone(r.examples)
}
