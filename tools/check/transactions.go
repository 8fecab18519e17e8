//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

const (
	accounts = 24 // And as many lists.
	opening  = 100
)

// A bank has accounts whose sum never changes, and lists that are only appended to.
type bank struct {
	*run
	callers                    *group
	locked                     [accounts]time.Duration
	transfers, audits, byRedis atomic.Int64
	listing                    sync.Mutex
	txns                       []history.ListTxn
}

// slotKey puts two slots in each of twelve buckets.
func slotKey(slot int, name string) string {
	return keyIn(slot/2*8, fmt.Sprintf("txn/%d/%s", slot%2, name))
}

func isBanks(key string) bool { return strings.Contains(key, "/txn/") }

func account(slot int) []byte { return []byte(slotKey(slot, "account")) }

// list gives a new key every two seconds, which keeps the lists short.
func (b *bank) list(slot int) string {
	return slotKey(slot, fmt.Sprint("list/", int(b.now()/(2*time.Second))))
}

func (b *bank) transfer(ctx context.Context, db *client.Client) {
	slots, amount := rand.Perm(accounts), 1+rand.Int64N(opening)
	from, to := account(slots[0]), account(slots[1])
	res, err := db.Commit(ctx, client.If(client.AtLeast(from, amount)).Then(client.Increment(to, amount), client.Increment(from, -amount)))
	b.expect(outcome(err) != history.Invalid, "a transfer got %v", err)
	if err == nil && res.OK {
		b.transfers.Add(1)
		b.expect(res.Results[1].Number >= 0, "WRONG ANSWER: %s is overdrawn", from)
	}
}

func (b *bank) audit(ctx context.Context, db *client.Client) error {
	var keys [][]byte
	for slot := range accounts {
		keys = append(keys, account(slot))
	}
	values, err := db.ReadTogether(ctx, keys...)
	if err != nil {
		return err
	}
	total := 0
	for _, value := range values {
		balance, _ := strconv.Atoi(string(value))
		total += balance
	}
	b.audits.Add(1)
	b.expect(total == accounts*opening, "WRONG ANSWER: the accounts add up to %d: %s", total, values)
	return nil
}

// useLists sends one transaction or plain call on the lists, and records it.
func (b *bank) useLists(ctx context.Context, db *client.Client) {
	slots := rand.Perm(accounts)
	x, y, z := b.list(slots[0]), b.list(slots[1]), b.list(slots[2])
	t := history.ListTxn{ID: fmt.Sprint(valuesWritten.Add(1)), Reads: map[string]string{}, Call: b.now()}
	item := []byte(t.ID + " ")
	var err error
	switch rand.N(6) {
	case 0:
		t.Appends = []string{x}
		_, err = db.Do(ctx, client.Append([]byte(x), item))
	case 1:
		var value []byte
		value, _, err = db.Get(ctx, []byte(x))
		t.Reads[x] = string(value)
	case 2:
		var values [][]byte
		values, err = db.ReadTogether(ctx, []byte(x), []byte(y), []byte(z))
		if err == nil {
			t.Reads = map[string]string{x: string(values[0]), y: string(values[1]), z: string(values[2])}
		}
	case 3:
		t.Appends = []string{x}
		err = db.Transact(ctx, func(tx *client.Tx) error {
			for _, key := range []string{x, y} {
				value, _, err := tx.Get([]byte(key))
				if err != nil {
					return err
				}
				t.Reads[key] = string(value)
			}
			tx.Put([]byte(x), append([]byte(t.Reads[x]), item...))
			return nil
		})
	default:
		t.Appends = []string{x, y}
		var res client.CommitResult
		res, err = db.Commit(ctx, client.If().Then(client.Append([]byte(x), item), client.Get([]byte(y)), client.Append([]byte(y), item), client.Get([]byte(z))))
		if err == nil {
			t.Reads = map[string]string{y: string(res.Results[1].Value), z: string(res.Results[3].Value)}
		}
	}
	t.Return, t.Outcome = b.now(), outcome(err)
	if err != nil {
		t.Reads = nil
		b.expect(t.Outcome == history.Refused || t.Outcome == history.Unknown && t.Appends != nil, "%+v got %v", t, err)
	}
	b.add(t)
}

func (b *bank) add(t history.ListTxn) {
	b.listing.Lock()
	defer b.listing.Unlock()
	b.txns = append(b.txns, t)
}

// serve keeps four callers busy on a client that is closed in mid-call, when its life or ctx ends.
func (b *bank) serve(ctx context.Context, life time.Duration) {
	db, err := client.Dial(ctx, b.addrs())
	if err != nil {
		return
	}
	callers := newGroup()
	for range 4 {
		callers.Go(func(alive context.Context) {
			for sleep(alive, 5*time.Millisecond) {
				ctx, cancel := context.WithTimeout(alive, callTimeout)
				switch dice := rand.N(40); {
				case dice == 0:
					err := b.audit(ctx, db)
					b.expect(err == nil || outcome(err) == history.Refused, "an audit got %v", err)
				case dice < 12:
					b.transfer(ctx, db)
				default:
					b.useLists(ctx, db)
				}
				cancel()
			}
		})
	}
	select {
	case <-ctx.Done():
	case <-time.After(life):
	}
	db.Close()
	callers.stop()
}

// watchLock reads one account until ctx ends, and returns the longest time for which it could not, outside the outages.
func (b *bank) watchLock(ctx context.Context, db *client.Client, slot int) (longest time.Duration) {
	var served []time.Duration
	from := b.now()
	for sleep(ctx, 50*time.Millisecond) {
		if _, _, err := db.Get(ctx, account(slot)); err == nil {
			served = append(served, b.now())
		}
	}
	for _, outage := range append(slices.Clone(b.outages), history.Span{From: b.now()}) {
		longest = max(longest, history.LongestGap(served, history.Span{From: from, To: outage.From}).Length())
		from = outage.To
	}
	return longest
}

// settleUp judges the lists, and deletes the bank's keys, of which the record of single keys knows nothing.
func (b *bank) settleUp(db *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	b.must("the last audit", b.audit(ctx, db))
	final, count := map[string]string{}, map[history.Outcome]int{}
	for pair, err := range db.Scan(ctx, nil, nil, 0) {
		b.must("the scan of the lists", err)
		if key := string(pair.Key); isBanks(key) {
			if strings.Contains(key, "/list/") {
				final[key] = string(pair.Value)
			}
			b.must("delete", db.Delete(ctx, pair.Key))
		}
	}
	for _, t := range b.txns {
		count[t.Outcome]++
	}
	err := history.CheckLists(b.txns, final)
	b.expect(err == nil, "WRONG ANSWER: %v", err)
	b.note("%d transfers, %d audits, and calls on lists: %v, of which Redis did %d", b.transfers.Load(), b.audits.Load(), count, b.byRedis.Load())
	b.expect(min(b.transfers.Load(), b.byRedis.Load()) > 100 && count[history.Unknown] > 0, "the scenario missed its aim: too few transactions, or no call cut short")
}

// openBank starts the callers of both frontends.
func openBank(r *run) *bank {
	db, callers := r.dial(), newGroup()
	b := &bank{run: r, callers: callers}
	for slot := range accounts {
		r.must("open an account", db.Put(context.Background(), account(slot), []byte(fmt.Sprint(opening))))
		callers.Go(func(ctx context.Context) { b.locked[slot] = b.watchLock(ctx, db, slot) })
	}
	for _, life := range []time.Duration{time.Hour, time.Hour, time.Second, 200 * time.Millisecond} {
		callers.Go(func(ctx context.Context) {
			for ctx.Err() == nil {
				b.serve(ctx, life)
			}
		})
	}
	for _, n := range slices.Concat(r.nodes, r.nodes) {
		callers.Go(func(ctx context.Context) { b.useListsByRedis(ctx, n) })
	}
	return b
}

// close judges a bank whose callers have stopped.
func (b *bank) close() {
	b.note("an account could not be read for at most %v", short(slices.Max(b.locked[:])))
	b.expect(slices.Max(b.locked[:]) <= 5*time.Second+50*time.Millisecond, "a key stayed locked for over 5 s: %v", b.locked)
	time.Sleep(5 * time.Second) // The transactions of the clients that were closed last may still commit.
	b.settleUp(b.dial())
}

// transactionsUnderFaults strikes while transactions are in flight, amid moves, splits and clients that die.
func transactionsUnderFaults(r *run) {
	r.proxied = true
	r.found(4)
	r.startLoad()
	b := openBank(r)
	defer b.callers.stop()
	stop := r.shuttle(r.nodes...)
	for round, f := range []fault{crash, pause, cutOff} {
		for slot := 2*round + 1; slot < accounts; slot += 6 {
			r.do("split", slotKey(slot, ""))
		}
		heal := r.inflict(f, r.busiest())
		time.Sleep(6 * time.Second)
		heal()
		r.settle()
	}
	r.outage(r.restartAll)
	time.Sleep(6 * time.Second)
	b.callers.stop()
	stop()
	b.close()
}
