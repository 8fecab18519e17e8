package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

// A writer sends writes of one key, each in a new session, and counts their answers.
type writer struct {
	*Store
	session wire.SessionID
	answers map[wire.Code]int
	ledger  *admission.Ledger[struct{}]
	client  admission.Client
}

func (l *lone) openWriter(cfg Config) *writer {
	cfg.Node, cfg.Boot, cfg.Rand = 1, 1, rand.New(rand.NewPCG(1, 1))
	s, err := Open(cfg, l, l.log, l)
	l.must(err)
	l.run(s, time.Second)
	return &writer{Store: s, answers: map[wire.Code]int{}, ledger: admission.NewLedger[struct{}](1), client: admission.Client{Party: 1}}
}

func (w *writer) next(req wire.Request) *wire.Request {
	w.session++
	req.Range, req.Key, req.Deadline, req.ID = ranges.FirstRange, []byte("k"), clock.Never, wire.WriteID{Session: w.session, Seq: 1}
	return &req
}

func (w *writer) count(resp wire.Response) { w.answers[resp.Code]++ }

func (w *writer) write(req wire.Request) { w.Submit(w.next(req), w.count) }

// pace returns how long a connection must wait before it submits req.
func (w *writer) pace(req *wire.Request, from *admission.Client) time.Duration {
	gap, weight := w.SessionGap(req)
	w.ledger.Advance(w.env.Now(), func() admission.Load { return admission.Load{} })
	return w.ledger.SessionTurn(from, req, weight, gap)
}

// writeInTurn is write for a connection, which waits for its turn.
func (l *lone) writeInTurn(w *writer, write wire.Request) {
	req := w.next(write)
	req.Since = l.now
	l.run(w.Store, w.pace(req, &w.client))
	w.Submit(req, w.count)
}

// An Expire takes a few bytes in the log, and has every replica write its whole value again.
// Nothing gets past those that have committed.
func TestFewRewritesOfLongValuesEnterTheLogAtOnce(t *testing.T) {
	const sent = 1000
	l := newLone(t)
	w := l.openWriter(Config{})
	w.write(wire.Request{Op: wire.Put, Value: make([]byte, wire.MaxValueBytes)})
	l.run(w.Store, 100*time.Millisecond)
	for range sent {
		w.write(wire.Request{Op: wire.Expire})
	}
	for range sent { // The disk does nothing meanwhile.
		w.Turn()
		l.now = l.now.Add(time.Millisecond)
	}
	if entered := sent - w.answers[wire.Overloaded]; entered == 0 || entered > 128 {
		t.Errorf("%d rewrites of 1 MiB wait in the log", entered)
	}
}

// "A new write is never turned away for this."
func TestNoWriteIsRefusedBecauseSessionsTakeTooMuchMemory(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{SessionBudget: 1 << 10, MaxSessionBytes: 3 << 10})
	for range 100 {
		l.writeInTurn(w, wire.Request{Op: wire.Put, Value: []byte("v"), Options: wire.Options{Flags: wire.ReturnOld}})
		l.run(w.Store, 10*time.Millisecond)
	}
	if refused := w.answers[wire.Overloaded]; refused > 0 || w.answers[wire.OK] == 0 {
		t.Errorf("%d writes were refused: %v", refused, w.answers)
	}
}

func TestAFloodOfSessionsThatKeepValuesIsTakenAndStaysWithinMemory(t *testing.T) {
	const limit, writes = 48 << 10, 400
	for _, req := range []wire.Request{
		{Op: wire.OrderedGet},
		{Op: wire.Expire, Options: wire.Options{Flags: wire.ReturnOld}},
		{Op: wire.Put, Value: make([]byte, wire.MaxKeptValueBytes), Options: wire.Options{Flags: wire.ReturnOld, Room: wire.MaxKeptValueBytes}},
	} {
		l := newLone(t)
		w := l.openWriter(Config{SessionBudget: limit / 3, MaxSessionBytes: limit})
		w.write(wire.Request{Op: wire.Put, Value: make([]byte, wire.MaxKeptValueBytes)})
		var most int64
		for range writes {
			l.run(w.Store, time.Millisecond)
			l.writeInTurn(w, req)
			most = max(most, w.node.Sessions.Bytes.Load())
		}
		l.run(w.Store, 100*time.Millisecond)
		if w.answers[wire.OK] != 1+writes || most <= limit || most > 2*limit {
			t.Errorf("op %v: the answers are %v, and the sessions took %d bytes", req.Op, w.answers, most)
		}
	}
}

// A chain asks for such room once another write has come between its first two tries.
func TestNoWriteOfALongValueIsRefusedBecauseSessionsTakeTooMuchMemory(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{SessionBudget: 1 << 10, MaxSessionBytes: 3 << 10})
	for range 10 {
		l.writeInTurn(w, wire.Request{Op: wire.Put, Value: make([]byte, 512), Options: wire.Options{Flags: wire.ReturnOld, Room: 1024}})
		l.run(w.Store, 10*time.Millisecond)
	}
	if refused := w.answers[wire.Overloaded]; refused > 0 || w.answers[wire.OK] == 0 {
		t.Errorf("%d writes were refused: %v", refused, w.answers)
	}
}

// No client can "take the node past --memory + 25%". The node is scaled down, and so is the flood.
func TestNewSessionsOfPlainWritesStayWithinMemory(t *testing.T) {
	const memory = 256 << 10
	l := newLone(t)
	w := l.openWriter(Config{SessionBudget: memory / 32, MaxSessionBytes: 3 * memory / 32})
	for range 50 {
		for range 100 {
			l.writeInTurn(w, wire.Request{Op: wire.Put, Value: []byte("v")})
		}
		l.run(w.Store, 100*time.Millisecond)
		if kept := w.node.Sessions.Bytes.Load(); kept > memory/4 {
			t.Fatalf("the sessions alone take %d bytes, on a node of %d", kept, memory)
		}
	}
	if w.answers[wire.OK] != 50*100 {
		t.Errorf("the answers are %v", w.answers)
	}
}

func TestOnlyNewSessionsWaitAndNoneForLong(t *testing.T) {
	l := newLone(t)
	w := l.openWriter(Config{SessionBudget: 1 << 10, MaxSessionBytes: 12 << 10})
	put := wire.Request{Op: wire.Put, Value: []byte("v")}
	for range 160 {
		l.writeInTurn(w, put)
	}
	l.run(w.Store, 100*time.Millisecond)
	used := w.next(put)
	gap := w.pace(used, &admission.Client{Party: 1})
	for range 10_000 { // Each hangs up at once.
		w.pace(w.next(put), &admission.Client{Party: 1})
	}
	if wait := w.pace(w.next(put), &admission.Client{Party: 1}); gap == 0 || wait > admission.MaxWait {
		t.Errorf("a new session waits for %v alone, and for %v in a crowd", gap, wait)
	}
	if wait := w.pace(w.next(put), new(admission.Client)); wait > 3*gap {
		t.Errorf("a node's new session waits for %v behind the clients'", wait)
	}
	if wait := w.pace(used, &admission.Client{Party: 1}) + w.pace(w.next(wire.Request{Op: wire.Get}), &admission.Client{Party: 1}); wait != 0 {
		t.Errorf("a session that is in use and a read wait for %v", wait)
	}
	used.Range++
	if w.pace(used, &admission.Client{Party: 1}) == 0 {
		t.Error("the same session is not new to another range")
	}
}

// expectBurstPassesAFlood has one connection open a session for each of its callers, while many others take turns.
// The gap is that of a node of 128 MiB. A Go client refuses a call that has waited a second for credit.
func expectBurstPassesAFlood(t *testing.T, earlierRounds int, flood func(i int) *admission.Client) {
	const callers = 64
	l := newLone(t)
	w := l.openWriter(Config{})
	open := func(i int) time.Duration {
		w.sessionGap.Store(int64(100 * time.Microsecond))
		return w.pace(w.next(wire.Request{Op: wire.OrderedGet}), flood(i))
	}
	var turns [floodConnections]clock.Time
	for range earlierRounds * floodConnections {
		i := slices.Index(turns[:], slices.Min(turns[:]))
		l.now = max(l.now, turns[i])
		turns[i] = l.now.Add(open(i))
	}
	began := l.now
	for range callers {
		for i := range floodConnections {
			open(i)
		}
		l.run(w.Store, w.pace(w.next(wire.Request{Op: wire.Put}), &w.client))
	}
	if took := l.now.Sub(began); took > time.Second {
		t.Errorf("the last caller waits for %v", took)
	}
}

const floodConnections = 200

// The flood has the client's own credential.
func TestABurstOfNewSessionsDoesNotWaitForAFlood(t *testing.T) {
	flood := slices.Repeat([]admission.Client{{Party: 1}}, floodConnections)
	expectBurstPassesAFlood(t, 50, func(i int) *admission.Client { return &flood[i] })
}

// Its connections have not waited for long, so only their credential tells them from the client's.
func TestABurstOfNewSessionsDoesNotWaitForAFloodOfNewConnections(t *testing.T) {
	expectBurstPassesAFlood(t, 0, func(int) *admission.Client { return &admission.Client{Party: 2} })
}

func TestSessionsKeepLongValuesOnlyWithinTheirLimit(t *testing.T) {
	const limit = 12 << 20
	l := newLone(t)
	w := l.openWriter(Config{SessionBudget: limit / 3, MaxSessionBytes: limit, LargeCallBytes: limit / 6})
	value := make([]byte, wire.MaxValueBytes)
	w.write(wire.Request{Op: wire.Put, Value: value})
	ledger := admission.NewLedger[int](limit / 6)
	for range 20 {
		l.run(w.Store, 50*time.Millisecond)
		ledger.Advance(l.now, func() admission.Load { return admission.Load{} })
		ledger.Due() // It refuses those that have found no room.
		for range 20 {
			req := w.next(wire.Request{Op: wire.Expire, Options: wire.Options{Flags: wire.ReturnOld, Room: wire.MaxValueBytes}})
			if e := (&admission.Entry{Claim: admission.ClaimOf(0, req, wire.MaxValueBytes)}); ledger.Enter(&w.client, 0, e, 0) == admission.Start {
				w.Submit(req, func(resp wire.Response) { ledger.End(e, resp.Code) })
			}
		}
	}
	l.run(w.Store, 50*time.Millisecond)
	if kept := w.node.Sessions.Bytes.Load(); kept < wire.MaxValueBytes || kept > limit {
		t.Errorf("the sessions take %d bytes", kept)
	}
}
