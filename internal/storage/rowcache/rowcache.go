// Package rowcache is a cache of keys and values that costs the garbage collector
// nothing, and a lookup two misses in the processor's cache.
//
// Rows are appended to a ring, which overwrites the oldest. A row that is read when
// it is about to go is appended again, and a row that is rewritten stays in its place
// if it fits. The library that we tried lacks the latter, so a few hot keys would
// in time flush out all the others. See journal/cpu.md.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRowBytes keeps one large row from pushing out dozens of small ones.
	maxRowBytes = 16 << 10

	shards       = 8
	bytesPerSlot = 256 // Of the ring, for each slot of the index.
	headerBytes  = 6   // A row's room, and the lengths of its key and value.
	tagBits      = 14
)

// A Cache may be used by any goroutine.
type Cache struct {
	seed   maphash.Seed
	memory []byte
	shards [shards]shard
	full   atomic.Bool
}

// A slot is a row's position, and below it a few bits of its key's hash. A position
// counts all the bytes ever appended, so it tells when its row has been overwritten.
type slot uint64

// A bucket is the slots of one cache line.
type bucket [8]slot

// Invariant: a key is in at most one slot whose row has not been overwritten.
type shard struct {
	mu    sync.Mutex
	index []bucket
	ring  []byte
	head  uint64 // Starts a lap and a byte in, so that the zero slot is overwritten.
	_     [64]byte
}

// New returns a cache of about the given size, which takes memory only as it fills.
func New(size int64) (*Cache, error) {
	const page = 4096
	ringBytes := max(int(size/shards)/page*page, 16*maxRowBytes)
	buckets := ringBytes / bytesPerSlot / len(bucket{})
	indexBytes := buckets * int(unsafe.Sizeof(bucket{}))
	memory, err := unix.Mmap(-1, 0, shards*(ringBytes+indexBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	rings, indexes := memory[:shards*ringBytes], memory[shards*ringBytes:]
	c := &Cache{seed: maphash.MakeSeed(), memory: memory}
	for i := range c.shards {
		s := &c.shards[i]
		s.ring, s.head = rings[i*ringBytes:][:ringBytes], uint64(ringBytes)+1
		s.index = unsafe.Slice((*bucket)(unsafe.Pointer(&indexes[i*indexBytes])), buckets)
	}
	return c, nil
}

// Close frees the memory. Nothing may be using the cache.
func (c *Cache) Close() error { return unix.Munmap(c.memory) }

// Full reports whether new rows have begun to displace old ones.
func (c *Cache) Full() bool { return c.full.Load() }

// A place is where a key belongs. Its shard is locked.
type place struct {
	*shard
	bucket *bucket
	tag    slot
	slot   *slot  // Nil if the key is not cached.
	row    []byte // From its header to the end of the ring.
}

func (c *Cache) lock(key []byte) place {
	hash := maphash.Bytes(c.seed, key)
	s := &c.shards[hash%shards]
	p := place{shard: s, bucket: &s.index[hash/shards%uint64(len(s.index))], tag: slot(hash >> (64 - tagBits))}
	s.mu.Lock()
	for i, candidate := range p.bucket {
		if candidate&(1<<tagBits-1) != p.tag || s.age(candidate) > uint64(len(s.ring)) {
			continue
		}
		row := s.ring[uint64(candidate>>tagBits)%uint64(len(s.ring)):]
		if bytes.Equal(row[headerBytes:][:field(row, keyLength)], key) {
			p.slot, p.row = &p.bucket[i], row
			break
		}
	}
	return p
}

// The fields of a row's header.
const room, keyLength, valueLength = 0, 2, 4

func field(row []byte, at int) int { return int(binary.LittleEndian.Uint16(row[at:])) }

// age returns how many bytes have been appended since a slot's row began.
func (s *shard) age(of slot) uint64 { return s.head - uint64(of>>tagBits) }

// Get appends key's value to buf.
func (c *Cache) Get(key, buf []byte) ([]byte, bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if p.slot == nil {
		return buf, false
	}
	result := append(buf, p.row[headerBytes+len(key):][:field(p.row, valueLength)]...)
	if p.age(*p.slot) > uint64(len(p.ring))*7/8 {
		c.append(p, key, result[len(buf):])
	}
	return result, true
}

// Fill caches a value, unless tooLate is set by the time that the key is locked.
func (c *Cache) Fill(key, value []byte, tooLate *atomic.Bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if !tooLate.Load() {
		c.store(p, key, value)
	}
}

// Set replaces key's value. A key that is not cached is left out, unless add is set.
func (c *Cache) Set(key, value []byte, add bool) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if add || p.slot != nil {
		c.store(p, key, value)
	}
}

// Delete forgets key.
func (c *Cache) Delete(key []byte) {
	p := c.lock(key)
	defer p.mu.Unlock()
	if p.slot != nil {
		*p.slot = 0
	}
}

func (c *Cache) store(p place, key, value []byte) {
	switch size := headerBytes + len(key) + len(value); {
	case p.slot != nil && size <= field(p.row, room):
		setValue(p.row, len(key), value)
	case size <= maxRowBytes:
		c.append(p, key, value)
	case p.slot != nil:
		*p.slot = 0
	}
}

func setValue(row []byte, keyBytes int, value []byte) {
	binary.LittleEndian.PutUint16(row[valueLength:], uint16(len(value)))
	copy(row[headerBytes+keyBytes:], value)
}

// append writes a new row, and gives it the key's slot or else its bucket's oldest.
func (c *Cache) append(p place, key, value []byte) {
	size, lap := uint64(headerBytes+len(key)+len(value)), uint64(len(p.ring))
	if left := lap - p.head%lap; size > left {
		p.head += left
		c.full.Store(true)
	}
	if p.head >= 1<<(64-tagBits)-lap { // After a petabyte, positions begin again.
		clear(p.index)
		p.head = lap + 1
	}
	if p.slot == nil {
		p.slot = &p.bucket[0]
		for i, candidate := range p.bucket {
			if candidate < *p.slot {
				p.slot = &p.bucket[i]
			}
		}
	}
	*p.slot = slot(p.head)<<tagBits | p.tag
	row := p.ring[p.head%lap:]
	p.head += size
	binary.LittleEndian.PutUint16(row[room:], uint16(size))
	binary.LittleEndian.PutUint16(row[keyLength:], uint16(len(key)))
	copy(row[headerBytes:], key)
	setValue(row, len(key), value)
}
