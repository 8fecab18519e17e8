package store

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// commit returns the answer to a transaction, and how many calls of each kind its ranges have made.
func (l *lone) commit(w *writer, t wire.Transaction) (resp wire.Response, calls map[wire.Op]int) {
	resp.Code, calls = wire.Unknown, map[wire.Op]int{}
	l.call = func(req wire.Request, done func(wire.Response)) {
		calls[req.Op]++
		w.send(req, done)
	}
	w.send(t.Request(), func(r wire.Response) { resp = r })
	l.run(w.Store, 3*time.Second)
	return resp, calls
}

func onEach(keys [][]byte, steps ...wire.Step) (t wire.Transaction) {
	for _, key := range keys {
		for _, step := range steps {
			step.Key = key
			t.Steps = append(t.Steps, step)
		}
	}
	return t
}

func TestATransactionIsChargedForTheValuesThatItMeets(t *testing.T) {
	const length = 1_000_000
	l := newLone(t)
	w := l.openWriter(Config{MaxSessionBytes: 12 << 20, LargeCallBytes: 2 << 20}) // As on a node of 128 MiB.
	keys := l.fillRanges(w, 4, 9, length)
	get, add := wire.Step{Op: wire.Get}, wire.Step{Op: wire.Append, Value: []byte("x")}
	expire := wire.Step{Op: wire.Expire, Options: wire.Options{TTL: time.Hour}}
	var digests wire.Transaction
	for _, key := range keys {
		digests.Conditions = append(digests.Conditions, wire.Holding(key, make([]byte, length), true))
	}
	for _, c := range []struct {
		name string
		wire.Transaction
		want wire.Response
	}{
		{"expires", onEach(keys, expire), wire.WritesTooMuch()},
		{"appends", onEach(keys, add), wire.WritesTooMuch()},
		{"long appends", onEach(keys[:33], wire.Step{Op: wire.Append, Value: make([]byte, 40_000)}), wire.WritesTooMuch()},
		{"reads", onEach(keys, get), wire.ReadsTooMuch()},
		{"repeated reads", onEach(keys[:12], get, get, get), wire.ReadsTooMuch()},
		{"digests", digests, wire.ReadsTooMuch()},
	} {
		l.readBytes = 0
		if resp, calls := l.commit(w, c.Transaction); resp.Code != wire.Invalid || resp.Detail != c.want.Detail || calls[wire.Prepare]+l.readBytes > 0 {
			t.Errorf("%s: the answer is %v %q, after %d Prepares and reads of %d bytes", c.name, resp.Code, resp.Detail, calls[wire.Prepare], l.readBytes)
		}
	}
	l.expectLengths(w, keys, length)

	if resp, calls := l.commit(w, onEach(keys[:33], add, expire, add, get)); resp.Code != wire.OK || calls[wire.Prepare] != 32 {
		t.Errorf("one that just fits got %v %q, after %d Prepares", resp.Code, resp.Detail, calls[wire.Prepare])
	}
	l.expectLengths(w, keys[:33], length+2)

	if resp, _ := l.commit(w, onEach(keys, wire.Step{Op: wire.Put}, add, expire, get)); resp.Code != wire.OK {
		t.Errorf("one that first replaces the values got %v %q", resp.Code, resp.Detail)
	}
	l.expectLengths(w, keys, 1)
}

func TestWhichTransactionsAreWeighed(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{})
	keys, add := l.fillRanges(w, 2, 4, 1), wire.Step{Op: wire.Append}
	for i, c := range []struct {
		wire.Transaction
		weighed bool
	}{
		{onEach(keys, add), true},
		{onEach(keys[:1], slices.Repeat([]wire.Step{{Op: wire.Get}}, 5)...), true},
		{onEach(keys[2:6], slices.Repeat([]wire.Step{add}, 100)...), false},
		{onEach(keys, wire.Step{Op: wire.Put}), false},
	} {
		if resp, calls := l.commit(w, c.Transaction); resp.Code != wire.OK || (calls[wire.Weigh] > 0) != c.weighed {
			t.Errorf("case %d got %v after the calls %v", i, resp.Code, calls)
		}
	}
}

func TestHeavyTransactionsTakeTurnsAndLightOnesPass(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{MaxSessionBytes: 12 << 20})
	keys, add := l.fillRanges(w, 3, 6, 1_000_000), wire.Step{Op: wire.Append}
	l.call = w.send
	light := onEach([][]byte{{'a'}, {'b'}, {'c'}, {'d'}, {'e'}}, add)
	for round := 1; round <= 2; round++ {
		for some := range slices.Chunk(keys, 6) {
			w.send(new(onEach(some, add)).Request(), w.count)
		}
		w.send(light.Request(), w.count)
		l.run(w.Store, 3*time.Second)
		if w.answers[wire.OK] != 2*round || w.answers[wire.Overloaded] != 2*round {
			t.Fatalf("after round %d, the answers are %v", round, w.answers)
		}
	}
}

func TestManyTransactionsWithFewValuesAreWeighedAndOnlyTheHeavyWait(t *testing.T) {
	for length, want := range map[int]int{10: 8, 1_000_000: 4} {
		l := newLone(t)
		w := l.openWriter(Config{MaxSessionBytes: 12 << 20})
		keys := l.fillRanges(w, 8, 3, length)
		l.call = w.send
		for some := range slices.Chunk(keys, 3) {
			w.send(new(onEach(some, wire.Step{Op: wire.Append})).Request(), w.count)
		}
		l.run(w.Store, 3*time.Second)
		if w.answers[wire.OK] != want || w.answers[wire.Overloaded] != 8-want || w.Transactions().OpenBytes() != 0 {
			t.Errorf("with values of %d bytes, the answers are %v", length, w.answers)
		}
	}
}

// Each program of a batch has seen what those before it have done, and runs again if another comes first.
func TestTheCommitsOfProgramsKeepTheirOrderWithinARange(t *testing.T) {
	const length = 20_000
	l := newLone(t)
	w := l.openWriter(Config{})
	keys := l.fillRanges(w, 1, 6, length)
	l.call = w.send
	reads, writes := onEach(keys[:1], wire.Echo(nil, []byte("reply"))), onEach(keys[:1], wire.Step{Op: wire.Delete})
	for _, key := range keys {
		reads.Conditions = append(reads.Conditions, wire.Holding(key, make([]byte, length), true))
	}
	for _, program := range []wire.Transaction{reads, writes} {
		program.Tentative = true
		req := program.Request()
		req.Options.Flags = wire.PastGate
		w.send(req, w.count)
	}
	l.run(w.Store, time.Second)
	if w.answers[wire.OK] != 2 {
		t.Errorf("the answers are %v", w.answers)
	}
}

func TestTransactionsThatWaitForALostRangeLeaveOthersTheirTurns(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{MaxSessionBytes: 12 << 20})
	keys, get := l.fillRanges(w, 2, 13, 1_000_000), wire.Step{Op: wire.Get}
	sound, lost := keys[:13], keys[13:]
	l.call = func(req wire.Request, done func(wire.Response)) {
		if string(req.Key) < string(lost[0]) {
			w.send(req, done)
		}
	}
	for i, key := range sound[1:] {
		waits := onEach([][]byte{key}, get)
		waits.Steps = append(waits.Steps, wire.Step{Op: wire.Put, Key: lost[i]})
		w.send(waits.Request(), w.count)
		l.run(w.Store, 50*time.Millisecond)
	}
	resp := wire.Response{Code: wire.Unknown}
	w.send(new(onEach(sound[:1], get)).Request(), func(r wire.Response) { resp = r })
	l.run(w.Store, 500*time.Millisecond)
	if resp.Code != wire.OK {
		t.Errorf("a transaction within one sound range got %v %q", resp.Code, resp.Detail)
	}
}

func TestSlicesOfALongValueCostOnlyTheirBytes(t *testing.T) {
	const length, count = 1_000_000, 100
	l := newLone(t)
	w := l.openWriter(Config{})
	keys := l.fillRanges(w, 2, 1, length)
	of := func(s wire.Slice) wire.Transaction {
		return onEach(keys, slices.Repeat([]wire.Step{s.Get(nil)}, count)...)
	}
	resp, _ := l.commit(w, of(wire.Slice{First: -10, Last: -1}))
	if last := wire.FindOutcome(resp.Value, 2*count-1); resp.Code != wire.OK || len(last.Value) != 10 || last.Number != length {
		t.Errorf("short slices got %v %q, and the last has %d bytes of %d", resp.Code, resp.Detail, len(last.Value), last.Number)
	}
	if resp, _ := l.commit(w, of(wire.Slice{Last: -1})); resp.Detail != wire.ReadsTooMuch().Detail {
		t.Errorf("slices of it all got %v %q", resp.Code, resp.Detail)
	}
}

func TestSlicesOfShortValuesAreWeighedByTheirBytes(t *testing.T) {
	const length = 32_000
	l := newLone(t)
	w := l.openWriter(Config{})
	keys := l.fillRanges(w, 2, 1, length)
	resp, calls := l.commit(w, onEach(keys, slices.Repeat([]wire.Step{wire.Slice{Last: length - 1}.Get(nil)}, 1000)...))
	if resp.Detail != wire.ReadsTooMuch().Detail || calls[wire.Prepare] > 0 {
		t.Errorf("the answer is %v %q, after the calls %v", resp.Code, resp.Detail, calls)
	}
}
