package rowcache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func open(t *testing.T) *Cache {
	c, err := New(2 << 20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func keyOf(s string) Key { return KeyOf(1, []byte(s)) }

func TestAResizedStripeHoldsOnlyItsNewSize(t *testing.T) {
	const keys, valueBytes, size = 40_000, 1000, 16 << 20
	c, err := New(size)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for round, want := range []int{size, size / 4, size} {
		for stripe := range Stripes {
			c.Resize(stripe, int64(want/Stripes))
		}
		value, held := bytes.Repeat([]byte{byte(round)}, valueBytes), 0
		for n := range keys {
			if _, known := c.Peek(keyOf(fmt.Sprint(n)), nil); known {
				t.Fatalf("key %d outlasted the resize", n)
			}
			c.Set(keyOf(fmt.Sprint(n)), Row{Value: value, Found: true}, Wanted)
		}
		for n := range keys {
			if row, known := c.Peek(keyOf(fmt.Sprint(n)), nil); known && bytes.Equal(row.Value, value) {
				held += valueBytes
			} else if known {
				t.Fatalf("key %d has a wrong value", n)
			}
		}
		if held > want || held < want*3/4 {
			t.Errorf("%d bytes hold %d", want, held)
		}
	}
}

func checkInvariant(t *testing.T, c *Cache) {
	t.Helper()
	seen := map[string]bool{}
	for i := range c.stripes {
		s := &c.stripes[i]
		for _, slots := range s.index {
			for _, candidate := range slots {
				if s.age(candidate) > s.lap.Load() {
					continue
				}
				row := s.rowAt(candidate)
				spaceAndKey := string(row[spaceAt:sinceAt]) + string(row[headerBytes:][:field(row, keyLengthAt)])
				if seen[spaceAndKey] {
					t.Fatalf("%q is in two slots", spaceAndKey)
				}
				seen[spaceAndKey] = true
				if use(row[useAt]) == hole || candidate.position() < s.tail && use(row[useAt]) != taken {
					t.Fatalf("%q is in a hole, or is listed behind the tail", spaceAndKey)
				}
			}
		}
		checkLists(t, s)
	}
}

// checkLists walks the ring from its tail, and requires that the lists have just the places that say so.
func checkLists(t *testing.T, s *stripe) {
	t.Helper()
	lap, offered, bytes := s.lap.Load(), map[link]bool{}, 0
	for at := s.tail; at < s.head; {
		row := s.ring[at%lap : lap]
		if field(row, roomAt) == 0 {
			at += uint64(len(row))
			continue
		}
		if use(row[useAt]) != taken {
			offered[link(at%lap/grain+1)] = true
			bytes += field(row, roomAt)
		}
		at += uint64(field(row, roomAt))
	}
	for why := range s.reusable {
		for grains, list := range s.reusable[why][:] {
			for at, earlier := list.first, link(0); earlier != list.last; at, earlier = linkIn(s.linked(at), laterAt), at {
				row := s.linked(at)
				if !offered[at] || s.listOf(row) != &s.reusable[why][grains] || row[lapsAt] != 0 || earlier != 0 && linkIn(row, earlierAt) != earlier {
					t.Fatalf("place %d does not belong in its list", at)
				}
				delete(offered, at)
			}
		}
	}
	if len(offered) > 0 || bytes != s.offered {
		t.Fatalf("%d places are in no list, and %d bytes are counted as %d", len(offered), bytes, s.offered)
	}
}

func TestAHitIsAlwaysTheLatestValue(t *testing.T) {
	c, rng, latest, hits := open(t), rand.New(rand.NewPCG(1, 2)), map[int]Row{}, 0
	for i := range 300_000 {
		if i%10_000 == 0 {
			checkInvariant(t, c)
		}
		n := rng.IntN(1 + rng.IntN(20_000))
		key := KeyOf(uint32(n%2), fmt.Append(nil, n/2))
		switch rng.IntN(9) {
		case 8:
			c.Spare(key)
		case 0:
			latest[n] = Row{Since: Version(i)}
			c.Set(key, latest[n], Need(min(rng.IntN(4), 1)))
		case 1, 2, 3:
			size := rng.IntN(200)
			if rng.IntN(100) == 0 {
				size = rng.IntN(2 * MaxRowBytes)
			}
			latest[n] = Row{Value: bytes.Repeat([]byte{byte(i)}, size), Found: true, Since: Version(i)}
			c.Set(key, latest[n], Need(min(rng.IntN(4), 1)))
		default:
			c.Prefetch([]Key{key})
			if got, hit := c.Get(key, nil); hit {
				hits++
				if want, exists := latest[n]; !exists || !bytes.Equal(got.Value, want.Value) || got.Found != want.Found || got.Since != want.Since {
					t.Fatalf("step %d: key %d is %v, want %v", i, n, got, want)
				}
			}
		}
	}
	if hits < 10_000 || !c.Full() {
		t.Fatalf("%d hits, full=%v: the test shows little", hits, c.Full())
	}
}

// keysInTurn returns keys of one length that go round c's stripes and buckets. Each process hashes keys in its own way, and
// a row can be lost by chance: to a crowded bucket, or at the end of a long run of rows that are rescued.
func keysInTurn(c *Cache, count int) (keys []Key) {
	found, tried := map[*bucket][]Key{}, 0
	for i := range count {
		index := c.stripes[i%Stripes].index
		next := &index[i/Stripes%len(index)]
		for ; len(found[next]) == 0; tried++ {
			key := keyOf(fmt.Sprintf("%05x", tried))
			b := c.stripeOf(key).bucketOf(key)
			found[b] = append(found[b], key)
		}
		keys, found[next] = append(keys, found[next][0]), found[next][1:]
	}
	return keys
}

func TestWhatIsReadOutlastsWhatIsNot(t *testing.T) {
	c, value := open(t), Row{Value: make([]byte, 1000), Found: true}
	c.Set(keyOf("read"), value, Wanted)
	c.Set(keyOf("unread"), value, Wanted)
	for i, key := range keysInTurn(c, 10_000) {
		c.Set(key, value, Wanted)
		if _, hit := c.Get(keyOf("read"), nil); !hit {
			t.Fatalf("lost after %d other rows", i)
		}
	}
	if _, hit := c.Get(keyOf("unread"), nil); hit {
		t.Fatal("a row outlasted five laps")
	}
}

func TestWantedRowsDisplaceOnlySpareOnes(t *testing.T) {
	const wanted = 12_000 // Three quarters of the cache, and a third of the rows.
	c, err := New(16 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for i := range 3 * wanted {
		c.Set(keyOf(fmt.Sprint(i)), Row{Value: make([]byte, 1000), Found: true}, Need(i%3/2))
	}
	lost := 0
	for i := range wanted {
		if _, hit := c.Peek(keyOf(fmt.Sprint(3*i+2)), nil); !hit {
			lost++
		}
	}
	if lost > wanted/100 { // A crowded bucket loses a few.
		t.Errorf("%d of %d are lost", lost, wanted)
	}
}

// Each goroutine has keys of its own, so it knows what they hold. All take each other's places, and a stripe is resized now and then.
func TestRowsThatShareTheCacheKeepTheirValues(t *testing.T) {
	c := open(t)
	var users sync.WaitGroup
	for user := range 4 {
		users.Go(func() {
			rng, latest, hits := rand.New(rand.NewPCG(rand.Uint64(), 0)), map[int][]byte{}, 0
			for i := range 50_000 {
				n := rng.IntN(1 + rng.IntN(3000))
				switch key := KeyOf(uint32(user), fmt.Append(nil, n)); rng.IntN(5) {
				case 0:
					c.Spare(key)
				case 1, 2:
					latest[n] = fmt.Appendf(nil, "%d %*d", user, rng.IntN(1+rng.IntN(2000)), i)
					c.Set(key, Row{Value: latest[n], Found: true}, Need(rng.IntN(2)))
				default:
					row, hit := c.Get(key, nil)
					if hit && !bytes.Equal(row.Value, latest[n]) {
						t.Errorf("key %d of %d is %q, want %q", n, user, row.Value, latest[n])
						return
					} else if hit {
						hits++
					}
				}
				if user == 0 && i%5000 == 0 {
					c.Resize(rng.IntN(Stripes), 0)
				}
			}
			if hits < 1000 {
				t.Errorf("%d hits: the test shows little", hits)
			}
		})
	}
	users.Wait()
	checkInvariant(t, c)
}

// Nothing is read, and nine tenths of the cache are wanted. A fiftieth of that is traded at a time, until all has been twice.
func TestRowsThatAreNoLongerWantedMakeRoomForTheNext(t *testing.T) {
	const groups, keys = 50, 1200
	c, err := New(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	rng, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 2000)
	each := func(group int, f func(Key)) {
		for i := range keys {
			f(KeyOf(uint32(group), fmt.Append(nil, i)))
		}
	}
	var wanted [groups]int
	for next := range 3 * groups {
		i := next
		if next >= groups {
			i = rng.IntN(groups)
			each(wanted[i], c.Spare)
		}
		wanted[i] = next
		each(next, func(key Key) { c.Set(key, Row{Value: value[:260+rng.IntN(1280)], Found: true}, Wanted) })
	}
	lost := 0
	for _, group := range wanted {
		each(group, func(key Key) {
			if _, hit := c.Peek(key, value[:0]); !hit {
				lost++
			}
		})
	}
	if lost > groups*keys/200 { // A crowded bucket loses a few.
		t.Errorf("%d of %d are lost", lost, groups*keys)
	}
}

func TestRewritesDisplaceNothing(t *testing.T) {
	c := open(t)
	for i := range 100_000 {
		c.Set(keyOf("hot"), Row{Value: make([]byte, 1000-i%500), Found: true}, Wanted)
	}
	if c.Full() {
		t.Fatal("one key filled the cache")
	}
}

func TestRowsThatChangeSizeTradePlaces(t *testing.T) {
	const keys = 62_000 // Nine tenths of the cache.
	c, err := New(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	rng, all := rand.New(rand.NewPCG(1, 2)), keysInTurn(c, keys)
	for i := range 4 * keys {
		c.Set(all[i%keys], Row{Value: make([]byte, 260+rng.IntN(1280)), Found: true}, Wanted)
	}
	if c.Full() {
		t.Fatal("the ring has turned")
	}
}

func TestAClosedCacheHoldsNothing(t *testing.T) {
	closed, err := New(256 << 20)
	if err != nil {
		t.Fatal(err)
	}
	row := Row{Value: make([]byte, 1000), Found: true}
	for i := range 50_000 { // Enough to have pages prepared.
		closed.Set(keyOf(fmt.Sprint(i)), row, Wanted)
	}
	if err := closed.Close(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Cache{closed, {}} {
		c.Set(keyOf("0"), row, Wanted)
		c.Prefetch([]Key{keyOf("0")})
		if _, hit := c.Get(keyOf("0"), nil); hit {
			t.Fatal("a cache without memory had a row")
		}
	}
}

// BenchmarkGet reads rows of 1 KB at random from a gigabyte of them.
func BenchmarkGet(b *testing.B) {
	c, err := New(3 << 29)
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	const rows = 1 << 20
	var names [PrefetchKeys][24]byte
	buf := make([]byte, 1000)
	nth := func(name, i int) Key { return KeyOf(1, binary.BigEndian.AppendUint64(names[name][:16], uint64(i))) }
	began := time.Now()
	for i := range rows {
		c.Set(nth(0, i), Row{Value: buf, Found: true}, Wanted)
	}
	filling := time.Since(began)
	b.Log(filling/rows, "to fill a row")
	for _, prefetched := range []int{0, 4, PrefetchKeys} {
		b.Run(fmt.Sprint("prefetched=", prefetched), func(b *testing.B) {
			keys := make([]Key, max(prefetched, 1))
			for i := 0; i < b.N; i += len(keys) {
				for j := range keys {
					keys[j] = nth(j, rand.IntN(rows))
				}
				c.Prefetch(keys[:prefetched])
				for _, key := range keys {
					c.Get(key, buf[:0])
				}
			}
		})
	}
}
