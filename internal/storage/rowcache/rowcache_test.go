package rowcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func open(t *testing.T) *Cache {
	c, err := New(2 << 20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAHitIsAlwaysTheLatestValue(t *testing.T) {
	c, rng, latest, hits := open(t), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}, 0
	for i := range 300_000 {
		key := fmt.Append(nil, rng.IntN(1+rng.IntN(20_000)))
		switch rng.IntN(8) {
		case 0:
			c.Delete(key)
			delete(latest, string(key))
		case 1, 2, 3:
			size := rng.IntN(200)
			if rng.IntN(100) == 0 {
				size = rng.IntN(2 * maxRowBytes)
			}
			latest[string(key)] = bytes.Repeat([]byte{byte(i)}, size)
			c.Set(key, latest[string(key)], rng.IntN(4) > 0)
		default:
			if got, hit := c.Get(key, nil); hit {
				hits++
				if want, exists := latest[string(key)]; !exists || !bytes.Equal(got, want) {
					t.Fatalf("step %d: %s is %x, want %x", i, key, got, want)
				}
			}
		}
	}
	if hits < 10_000 || !c.Full() {
		t.Fatalf("%d hits, full=%v: the test shows little", hits, c.Full())
	}
}

func TestWhatIsReadOutlastsWhatIsNot(t *testing.T) {
	c, value := open(t), make([]byte, 1000)
	c.Set([]byte("read"), value, true)
	c.Set([]byte("unread"), value, true)
	for i := range 10_000 {
		c.Set(fmt.Append(nil, i), value, true)
		if _, hit := c.Get([]byte("read"), nil); !hit {
			t.Fatalf("lost after %d other rows", i)
		}
	}
	if _, hit := c.Get([]byte("unread"), nil); hit {
		t.Fatal("a row outlasted five laps")
	}
}

func TestRewritesDisplaceNothing(t *testing.T) {
	c := open(t)
	for i := range 100_000 {
		c.Set([]byte("hot"), make([]byte, 1000-i%500), true)
	}
	if c.Full() {
		t.Fatal("one key filled the cache")
	}
}
