// Package rowcache is a cache of keys and values that costs the garbage collector
// nothing, and a lookup two misses in the processor's cache.
//
// Rows are appended to a ring, which overwrites the oldest unless that is worth another lap. So rows
// that are read outlast those that are only expected to be, and those outlast the rest. A row that is
// rewritten stays in its place, or takes one that can be reused. The library that we tried lacks the latter, so a few hot keys
// would in time flush out all the others. See journal/measurements/cpu.md and journal/decisions/cheap-misses.md.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// MaxRowBytes keeps one large row from pushing out dozens of small ones.
	MaxRowBytes = 16 << 10

	// Stripes is how many independent parts a Cache has.
	Stripes = 16

	bytesPerSlot = 256 // Of the ring, for each slot of the index.
	tagBits      = 14

	maxLaps = 3 // A row gains one whenever it is read.

	// maxRescuedBytes bounds the copying that one new row causes, under its stripe's lock.
	maxRescuedBytes = 64 << 10
)

// The offsets of the fields in a row's header, which its key and its value follow.
const (
	roomAt        = 0  // 2 bytes: the most that the whole row may take. Zero ends the lap.
	keyLengthAt   = 2  // 2 bytes.
	valueLengthAt = 4  // 2 bytes, or noValue.
	spaceAt       = 6  // 4 bytes.
	sinceAt       = 10 // 8 bytes.
	lapsAt        = 18 // 1 byte: how many more laps the row is worth.
	useAt         = 19 // 1 byte: a use.
	earlierAt     = 20 // 4 bytes each: the links of a place that may be reused.
	laterAt       = 24
	headerBytes   = 28

	noValue = 1<<16 - 1
)

var seed = maphash.MakeSeed()

// A Key is a user's key within one key space. Only KeyOf makes one that a Cache can use.
type Key struct {
	Space uint32
	Hash  uint32 // Others may use it too, for tables of their own in this process.
	Bytes []byte
}

// KeyOf hashes a key.
func KeyOf(space uint32, key []byte) Key {
	const goldenRatio = 0x9e3779b9
	return Key{Space: space, Hash: uint32(maphash.Bytes(seed, key)) ^ space*goldenRatio, Bytes: key}
}

// A Version is a moment in the caller's history of writes. The cache only keeps it.
type Version uint64

// A Row is what a key holds.
type Row struct {
	Value []byte
	Found bool // If not, the key is known to have no value.
	Since Version
}

// A Cache may be used by any goroutine, also after Close. The zero Cache, and a closed
// one, hold nothing.
type Cache struct {
	stripes [Stripes]stripe
	memory  memory
	spare   atomic.Bool // No new row has displaced an old one yet.
}

// A slot is a row's position, and below it a few bits of its key's hash. A position
// counts all the bytes ever appended, so it tells when its row has been overwritten.
type slot uint64

func (s slot) position() uint64 { return uint64(s >> tagBits) }

// A bucket is the slots of one cache line.
type bucket [8]slot

// A stripe is one independent part of a Cache.
//
// Invariant: a key is in at most one slot whose row has not been overwritten. The tests'
// checkInvariant checks it.
type stripe struct {
	mu       sync.Mutex
	index    []bucket
	ring     []byte
	lap      atomic.Uint64 // How much of the ring is in use. Prefetch reads it without the lock.
	head     uint64        // Starts a lap and a grain in, so that the zero slot is overwritten.
	tail     uint64        // The oldest row that has been neither rescued nor given up.
	reusable reusable
	offered  int      // The room of all those places.
	_        [64]byte // Keeps the stripes' locks on cache lines of their own.
}

// New returns a cache of about the given size. It takes a thirty-second of that at once,
// for its index, and the rest only as it fills.
func New(size int64) (*Cache, error) {
	ringBytes := ringBytesFor(size / Stripes)
	buckets := ringBytes / bytesPerSlot / len(bucket{})
	indexBytes := buckets * int(unsafe.Sizeof(bucket{}))
	c := &Cache{}
	if err := c.memory.reserve(Stripes * (indexBytes + ringBytes)); err != nil {
		return nil, err
	}
	indexes, rings := c.memory.bytes[:Stripes*indexBytes], c.memory.bytes[Stripes*indexBytes:]
	c.memory.prepare(indexes)
	for i := range c.stripes {
		s := &c.stripes[i]
		s.ring = rings[i*ringBytes:][:ringBytes]
		s.rewind(uint64(ringBytes))
		s.index = unsafe.Slice((*bucket)(unsafe.Pointer(&indexes[i*indexBytes])), buckets)
	}
	c.spare.Store(true)
	return c, nil
}

func ringBytesFor(size int64) int {
	const page = 16 << 10 // The largest that a system is likely to have.
	return max(int(size)/page*page, 8*MaxRowBytes)
}

// Resize empties one stripe, and lets it hold about size bytes from now on, but no more than it
// could at first. The memory that it no longer needs goes back to the system. It must not run
// beside Close or another Resize.
func (c *Cache) Resize(stripe int, size int64) {
	s := &c.stripes[stripe]
	s.mu.Lock()
	lap := min(ringBytesFor(size), len(s.ring))
	unused := s.ring[lap:]
	s.rewind(uint64(lap))
	s.mu.Unlock()
	release(unused)
}

// rewind forgets all rows.
func (s *stripe) rewind(lap uint64) {
	clear(s.index)
	s.lap.Store(lap)
	s.head, s.tail, s.reusable, s.offered = lap+grain, lap+grain, reusable{}, 0
}

// Close frees the memory.
func (c *Cache) Close() error {
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		s.index, s.ring = nil, nil
		s.mu.Unlock()
	}
	return c.memory.free()
}

// Full reports whether a new row would displace an old one.
func (c *Cache) Full() bool { return !c.spare.Load() }

// A place is where a key belongs. Its stripe is locked.
type place struct {
	*stripe
	bucket *bucket // Nil if the cache has no memory.
	tag    slot
	slot   *slot  // Nil if the key is not cached.
	row    []byte // From its header to the end of the ring.
}

// A hash's lowest bits choose the stripe, the next make the tag, and the highest choose the bucket.

func (c *Cache) stripeOf(key Key) *stripe { return &c.stripes[key.Hash%Stripes] }
func tagOf(key Key) slot                  { return slot(key.Hash / Stripes % (1 << tagBits)) }
func (s *stripe) bucketOf(key Key) *bucket {
	return &s.index[uint64(key.Hash)*uint64(len(s.index))>>32]
}

func (s *stripe) rowAt(of slot) []byte { return s.ring[of.position()%s.lap.Load():] }

func (c *Cache) lock(key Key) place {
	s := c.stripeOf(key)
	s.mu.Lock()
	if s.index == nil {
		return place{stripe: s}
	}
	p := place{stripe: s, bucket: s.bucketOf(key), tag: tagOf(key)}
	for i, candidate := range p.bucket {
		if candidate%(1<<tagBits) != p.tag || s.age(candidate) > s.lap.Load() {
			continue
		}
		row := s.rowAt(candidate)
		if binary.LittleEndian.Uint32(row[spaceAt:]) == key.Space && bytes.Equal(row[headerBytes:][:field(row, keyLengthAt)], key.Bytes) {
			p.slot, p.row = &p.bucket[i], row
			break
		}
	}
	return p
}

func field(row []byte, at int) int { return int(binary.LittleEndian.Uint16(row[at:])) }

// age returns how many bytes have been appended since a slot's row began.
func (s *stripe) age(of slot) uint64 { return s.head - of.position() }

// Get returns key's row, with the value appended to buf, and keeps the row for longer.
func (c *Cache) Get(key Key, buf []byte) (_ Row, known bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	p.keep()
	return p.read(buf)
}

// Keep is Get for a caller that does not need the row.
func (c *Cache) Keep(key Key) (known bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	p.keep()
	return p.slot != nil
}

// Spare says that key's row is not worth another lap, and that any row which is Wanted may take its place.
func (c *Cache) Spare(key Key) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if p.slot != nil {
		p.row[lapsAt] = 0
		p.offer(p.slot.position(), p.row, spare)
	}
}

func (p *place) keep() {
	if p.slot != nil && p.row[lapsAt] < maxLaps {
		p.row[lapsAt]++
		p.withdraw(p.row)
	}
}

// Peek is Get for a reader whose interest says nothing about what will be read next.
func (c *Cache) Peek(key Key, buf []byte) (_ Row, known bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	return p.read(buf)
}

// Length is Peek for a caller that needs only the length of a value. found is false too for a key that is not cached.
func (c *Cache) Length(key Key) (_ int, since Version, found bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if p.slot == nil || field(p.row, valueLengthAt) == noValue {
		return 0, 0, false
	}
	return field(p.row, valueLengthAt), Version(binary.LittleEndian.Uint64(p.row[sinceAt:])), true
}

func (p *place) read(buf []byte) (_ Row, known bool) {
	if p.slot == nil {
		return Row{Value: buf}, false
	}
	row := Row{Value: buf, Since: Version(binary.LittleEndian.Uint64(p.row[sinceAt:]))}
	if n := field(p.row, valueLengthAt); n != noValue {
		row.Value, row.Found = append(buf, p.row[headerBytes+field(p.row, keyLengthAt):][:n]...), true
	}
	return row, true
}

// Fill caches a row that is Wanted, unless tooLate is set by the time that the key is locked.
func (c *Cache) Fill(key Key, row Row, tooLate *atomic.Bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if !tooLate.Load() {
		c.store(p, key, row, Wanted)
	}
}

// A Need says whether a row is expected to be read.
type Need byte

const (
	Spare  Need = iota // It is cached only if that displaces no other, or it has been read.
	Wanted             // It is worth one more lap.
)

// Set replaces key's row.
func (c *Cache) Set(key Key, row Row, need Need) {
	p := c.lock(key)
	defer p.mu.Unlock()
	c.store(p, key, row, need)
}

func (c *Cache) store(p place, key Key, row Row, need Need) {
	size, laps := headerBytes+len(key.Bytes)+len(row.Value), byte(need)
	if p.slot != nil {
		laps = max(laps, p.row[lapsAt])
		if room := field(p.row, roomAt); size <= room && (room <= size+slack(size) || laps == 0 && c.Full()) {
			setRow(p.row, len(key.Bytes), row, laps)
			if laps > 0 {
				p.withdraw(p.row)
			}
			return
		}
		p.vacate()
	}
	if size <= MaxRowBytes && p.bucket != nil && (laps > 0 || !c.Full()) {
		c.append(p, key, row, laps)
	}
}

func setRow(b []byte, keyBytes int, row Row, laps byte) {
	b[lapsAt] = laps
	length := noValue
	if row.Found {
		length = copy(b[headerBytes+keyBytes:], row.Value)
	}
	binary.LittleEndian.PutUint16(b[valueLengthAt:], uint16(length))
	binary.LittleEndian.PutUint64(b[sinceAt:], uint64(row.Since))
}

// append writes a new row, and gives it its bucket's oldest slot.
func (c *Cache) append(p place, key Key, row Row, laps byte) {
	at, b := c.makeRoom(p.stripe, headerBytes+len(key.Bytes)+len(row.Value))
	oldest := slices.Index(p.bucket[:], slices.Min(p.bucket[:]))
	p.bucket[oldest] = slot(at)<<tagBits | p.tag
	binary.LittleEndian.PutUint16(b[roomAt:], uint16(len(b)))
	binary.LittleEndian.PutUint16(b[keyLengthAt:], uint16(len(key.Bytes)))
	binary.LittleEndian.PutUint32(b[spaceAt:], key.Space)
	copy(b[headerBytes:], key.Bytes)
	setRow(b, len(key.Bytes), row, laps)
	b[useAt] = byte(taken)
	if laps == 0 {
		p.offer(at, b, spare)
	}
}

// makeRoom returns a place for a row, and its position.
func (c *Cache) makeRoom(s *stripe, bytes int) (at uint64, room []byte) {
	if at, room := s.reuse(hole, bytes); room != nil {
		return at, room
	}
	size, lap := uint64(inGrains(bytes)*grain), s.lap.Load()
	if !s.hasRoom(size) {
		if at, room := s.reuse(spare, bytes); room != nil {
			c.noteFull()
			return at, room
		}
	}
	if s.head >= 1<<(64-tagBits)-2*lap { // After a petabyte, positions begin again.
		s.rewind(lap)
	}
	for rescued := 0; !s.hasRoom(size); {
		rescued += s.passOldest(rescued < maxRescuedBytes)
	}
	at, room = s.take(size)
	if at < 2*lap {
		c.memory.prepareAhead(s.ring[:lap], int(at-lap), int(size))
	} else {
		c.noteFull()
	}
	return at, room
}

func (c *Cache) noteFull() {
	if !c.Full() { // A store would take the line from every other core.
		c.spare.Store(false)
	}
}

// hasRoom reports whether the head may take so many bytes.
func (s *stripe) hasRoom(size uint64) bool { return s.startOf(size)+size <= s.tail+s.lap.Load() }

// startOf returns where the next row would begin, since none wraps round the ring's end.
func (s *stripe) startOf(size uint64) uint64 {
	lap := s.lap.Load()
	if left := lap - s.head%lap; size > left {
		return s.head + left
	}
	return s.head
}

// take returns room for a row, and its position. The tail must have passed it.
func (s *stripe) take(size uint64) (at uint64, room []byte) {
	at, lap := s.startOf(size), s.lap.Load()
	if at-s.head >= headerBytes {
		binary.LittleEndian.PutUint16(s.ring[s.head%lap+roomAt:], 0)
	}
	s.head = at + size
	return at, s.ring[at%lap:][:size]
}

// passOldest moves the tail past one row. It first moves the row to the head, if that is allowed and worth while.
func (s *stripe) passOldest(mayRescue bool) (rescuedBytes int) {
	lap := s.lap.Load()
	from, row := s.tail, s.ring[s.tail%lap:lap]
	if len(row) < headerBytes || field(row, roomAt) == 0 {
		s.tail += uint64(len(row))
		return 0
	}
	s.tail += uint64(field(row, roomAt))
	s.withdraw(row)
	if !mayRescue || row[lapsAt] == 0 {
		return 0
	}
	own := s.slotOf(from, row)
	if own == nil {
		return 0
	}
	size := field(row, roomAt)
	at, b := s.take(uint64(size))
	copy(b, row)
	b[lapsAt]--
	*own = slot(at)<<tagBits | *own%(1<<tagBits)
	return size
}

// slotOf returns the slot of the row at a position, or nil if it has lost that.
func (s *stripe) slotOf(at uint64, row []byte) *slot {
	key := KeyOf(binary.LittleEndian.Uint32(row[spaceAt:]), row[headerBytes:][:field(row, keyLengthAt)])
	bucket := s.bucketOf(key)
	if i := slices.Index(bucket[:], slot(at)<<tagBits|tagOf(key)); i >= 0 {
		return &bucket[i]
	}
	return nil
}
