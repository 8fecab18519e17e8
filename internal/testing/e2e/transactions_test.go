package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

func TestCommit(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "m", "t")
	db, ctx := c.dial(c.Nodes()...), testContext(t)
	leeds, york, order := []byte("leeds"), []byte("york"), []byte("order")
	commit := func(tx client.Transaction) client.CommitResult {
		t.Helper()
		result, err := db.Commit(ctx, tx)
		check(t, err)
		return result
	}
	holds := func(want string) {
		t.Helper()
		values, err := db.ReadTogether(ctx, leeds, york, order)
		if got := fmt.Sprintf("%s", values); err != nil || got != want {
			t.Fatalf("the keys hold %s, %v; want %s", got, err, want)
		}
	}
	commit(client.If().Then(client.Increment(leeds, 7), client.Increment(york, 4)))
	reserve := client.If(client.AtLeast(leeds, 3), client.AtLeast(york, 2), client.Absent(order)).
		Then(client.Increment(leeds, -3), client.Increment(york, -2), client.Put(order, []byte("new")).WithTTL(time.Hour), client.Get(order), client.TTL(order))
	if r := commit(reserve); !r.OK || r.Results[0].Number != 4 || r.Results[1].Number != 2 || string(r.Results[3].Value) != "new" || r.Results[4].Number != 3600_000 {
		t.Errorf("the first reservation gives %+v", r)
	}
	if r := commit(reserve); r.OK || r.Failed != 2 {
		t.Errorf("the second gives %+v", r)
	}
	if _, err := db.Commit(ctx, client.If().Then(client.Delete(leeds), client.Delete(york), client.Increment(order, 1))); !errors.Is(err, client.ErrNotInteger) {
		t.Errorf("an increment of text gives %v", err)
	}
	if _, err := db.Commit(ctx, client.If().Then(client.Delete(leeds), client.ScanPage(nil, nil, 0))); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a scan gives %v", err)
	}
	holds("[4 2 new]")

	errRefused := errors.New("refused")
	if err := db.Transact(ctx, func(tx *client.Tx) error { tx.Delete(leeds); return errRefused }); err != errRefused {
		t.Errorf("a function's error comes back as %v", err)
	}
	check(t, db.Put(ctx, order, bytes.Repeat([]byte("long"), 1000)))
	var movers sync.WaitGroup
	for range 8 {
		movers.Go(func() {
			err := db.Transact(ctx, func(tx *client.Tx) error {
				text, _, _ := tx.Get(order)
				value, _, err := tx.Get(york)
				n, _ := strconv.Atoi(string(value))
				tx.Put(york, strconv.AppendInt(nil, int64(n+1), 10))
				tx.Put(order, text[min(500, len(text)):])
				return err
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	movers.Wait()
	holds("[4 10 ]")
	c.sound()
}

func TestTheLargestTransactions(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "k1", "k5")
	db, ctx := c.dial(c.Nodes()...), testContext(t)
	write := func(suffix string, n, size int) (keys [][]byte, gets []client.Op) {
		var puts []client.Op
		for i := range n {
			keys = append(keys, fmt.Appendf(nil, "k%d%s", i, suffix))
			puts, gets = append(puts, client.Put(keys[i], bytes.Repeat([]byte{byte(i)}, size))), append(gets, client.Get(keys[i]))
		}
		eventually(t, func() error { _, err := db.Commit(ctx, client.If().Then(puts...)); return err })
		values, err := db.ReadTogether(ctx, keys...)
		check(t, err)
		var read client.CommitResult
		eventually(t, func() (err error) { read, err = db.Commit(ctx, client.If().Then(gets...)); return err })
		for i := range n {
			if want := bytes.Repeat([]byte{byte(i)}, size); !bytes.Equal(values[i], want) || !bytes.Equal(read.Results[i].Value, want) {
				t.Fatalf("%s has %d and %d bytes, or the wrong ones", keys[i], len(values[i]), len(read.Results[i].Value))
			}
		}
		return keys, gets
	}
	write("small", client.MaxTransactionItems, 10)
	var keys [][]byte
	var gets []client.Op
	for _, suffix := range []string{"a", "b", "c"} {
		moreKeys, moreGets := write(suffix, 16, client.MaxValueBytes-8)
		keys, gets = append(keys, moreKeys...), append(gets, moreGets...)
	}
	if _, err := db.ReadTogether(ctx, keys...); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("reading 48 MiB together gives %v", err)
	}
	eventually(t, func() error {
		if _, err := db.Commit(ctx, client.If().Then(gets...)); !errors.Is(err, client.ErrInvalid) {
			return fmt.Errorf("a transaction that reads 48 MiB gives %v", err)
		}
		return nil
	})
	c.sound()
}

//gate:race
func TestTransactionsOutliveTheirCoordinators(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "b", "d")
	db, load, began := c.dial(c.Nodes()...), txncheck.NewWorkload([]string{"a", "b", "c", "d", "e"}), time.Now()
	running, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for i := range uint64(16) {
		callers.Go(func() {
			for rng := rand.New(rand.NewPCG(i, 0)); running.Err() == nil; {
				if err := load.Send(t.Context(), db, rng, func() time.Duration { return time.Since(began) }); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	goesOn := func() {
		before := load.Count(txncheck.Applied)
		eventually(t, func() error {
			if n := load.Count(txncheck.Applied) - before; n < 200 {
				return fmt.Errorf("only %d transactions have committed", n)
			}
			return nil
		})
	}
	for _, key := range []string{"c", "e"} {
		goesOn()
		c.run("split", key)
		leader := c.leaderOf(key)
		leader.Kill()
		goesOn()
		c.startNodes(leader)
		c.wait()
	}
	stop()
	callers.Wait()
	check(t, load.Finish(testContext(t), db))
	c.sound()
}

func TestKeysLockedForALostRangeAreShownAndRecovered(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 5})
	c.run("split", "m")
	c.wait("--even")
	c.pauseMoves()
	system, _ := c.systemNodes(3)
	lost := c.others(system...)
	c.doomOneRange("a", lost)
	c.spareOneRange("x", lost)
	home, ctx := c.ranges("--key", "a")[0].ID, testContext(t)
	lost[0].Kill()
	lost[1].Kill()

	// This is the Prepare that the home's leader would have sent just before it died.
	direct := router.New(router.Config{Seeds: []string{system[0].Listen}})
	defer direct.Close()
	prepare := intent.Prepare{Attempt: intent.Attempt{Home: home, Term: 1000, Serial: 1}}
	prepare.Part.Steps = []wire.Step{{Op: wire.Put, Key: []byte("x"), Value: []byte("half")}}
	eventually(t, func() error {
		_, err := direct.Do(ctx, wire.Request{Op: wire.Prepare, Key: []byte("x"), Value: prepare.Encode()})
		return err
	})
	shows := func(want bool) {
		eventually(t, func() error {
			if out := c.run("status"); strings.Contains(out, `transactions have locked "x"`) != want {
				return fmt.Errorf("the status is:\n%s", out)
			}
			return nil
		})
	}
	shows(true)
	db := c.dial(system...)
	if err := db.Put(ctx, []byte("x"), nil); !errors.Is(err, client.ErrNotApplied) || !strings.Contains(err.Error(), "locked by a transaction") {
		t.Errorf("a put of the locked key gives %v", err)
	}
	check(t, db.Put(ctx, []byte("y"), nil))
	check(t, db.Put(ctx, []byte("n"), nil))
	for order, want := range map[string]string{"--reverse=false": "n\t\ny\t\n", "--reverse": "y\t\nn\t\n"} {
		if got := c.run("scan", "m", "", "--skip-unavailable", order); got != want {
			t.Errorf("with %s, a scan of what is available prints %q", order, got)
		}
	}

	report := c.recovery(lostFlag([]ranges.NodeID{lost[0].ID(), lost[1].ID()}...), "--yes")
	if !slices.ContainsFunc(report.Notes, func(note string) bool { return strings.Contains(note, `may be torn: its writes to ["x"]`) }) {
		t.Errorf("the recovery's notes are %q", report.Notes)
	}
	shows(false)
	if value, found, err := db.Get(ctx, []byte("x")); found || err != nil {
		t.Errorf("the key holds %q, %v", value, err)
	}
}
