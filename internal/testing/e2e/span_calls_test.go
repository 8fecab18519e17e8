package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestScansInReverse(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "a", "b", "ba", "c", "d")
	db, ctx, rng := c.dial(c.Nodes()...), testContext(t), rand.New(rand.NewPCG(1, 2))
	port := redis.NewClient(&redis.Options{Addr: c.Node(1).RESP})
	defer port.Close()
	longest := strings.Repeat("\xff", client.MaxKeyBytes)
	keys := []string{"", "\x00", "a", "a\x00", "a\x00\x00", "a\xff", "a" + longest[1:], "b", "bb", "bc", "bd", "e", "\xff", longest}
	for _, key := range keys {
		size := 1 + strings.Count(key, "b")*400<<10 // So some pages end within a range.
		check(t, db.Put(ctx, []byte(key), make([]byte, size)))
	}
	bounds := append(slices.Clone(keys), "", "ba", "c", "cc", "d", longest+"\x00")
	for range 200 {
		from, end, limit := bounds[rng.IntN(len(bounds))], bounds[rng.IntN(len(bounds))], 1+rng.IntN(2*len(keys))
		want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key < from || end != "" && key >= end })
		slices.Reverse(want)
		want = want[:min(limit, len(want))]
		var got, ofPort []string
		for pair, err := range db.ScanReverse(ctx, []byte(from), []byte(end), limit) {
			check(t, err)
			got = append(got, string(pair.Key))
		}
		eventually(t, func() error {
			flat, err := port.Do(ctx, "RANGE", from, end, "LIMIT", limit, "REV").StringSlice()
			for pair := range slices.Chunk(flat, 2) {
				ofPort = append(ofPort, pair[0])
			}
			return err
		})
		if !slices.Equal(got, want) || !slices.Equal(ofPort, want) {
			t.Fatalf("%d keys from %.5q to %.5q are %.5q, and through Redis %.5q; want %.5q", limit, from, end, got, ofPort, want)
		}
	}
}

func TestDeletingASpanAndCountingInAWindow(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "k0100", "k4500")
	db, ctx := c.dial(c.Nodes()...), testContext(t)
	pairs := make([]client.Pair, 5000)
	for i := range pairs {
		pairs[i] = client.Pair{Key: fmt.Appendf(nil, "k%04d", i), Value: []byte("v")}
	}
	check(t, db.MultiPut(ctx, pairs...))
	if n, err := db.DeleteRange(ctx, []byte("k0002"), []byte("k4998")); n != 4996 || err != nil {
		t.Errorf("%d keys were deleted: %v", n, err)
	}
	c.prints("Deleted 1 key.", "del", "--range", "k4999", "")
	for _, flag := range []string{"--skip-unavailable=false", "--skip-unavailable"} {
		if got := c.run("scan", "", "", "--reverse", "--limit", "2", flag); got != "k4998\tv\nk0001\tv\n" {
			t.Errorf("with %s, the last keys are %q", flag, got)
		}
	}

	for i, window := range []time.Duration{time.Hour, 5 * time.Hour} {
		n, err := db.IncrementWithTTL(ctx, []byte("calls"), 1, window)
		check(t, err)
		if left, _, err := db.TTL(ctx, []byte("calls")); n != int64(i+1) || left < time.Hour/2 || left > 2*time.Hour {
			t.Errorf("call %d counts %d, with %v left: %v", i, n, left, err)
		}
	}
}
