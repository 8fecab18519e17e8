package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// TestTransactions is TestSeeds for runs with a bank and lists.
func TestTransactions(t *testing.T) {
	runSeeds(t, RunWithTransactions, []string{
		"commit-ok", "commit-no", "read-together", "prepare-conflicts", "asked-and-committed", "asked-and-aborted", "locks-timed",
		"instant-taken", "instant-has-committed-intent", "watch-held", "expiring-key-locked",
	})
}

// TestPosts is that with transactions that publish.
func TestPosts(t *testing.T) {
	runSeeds(t, RunWithPosts, []string{"post-relayed", "post-waits", "post-passed-over"})
}

// transaction reads one from the words of a line. Its keys end with a colon, and what follows that says what to do:
//
//	k:>v  put, with "ttl=D" if that is given     k:?v  if it holds v, or without v, if it is missing
//	k:+   increment                              k:!   if it is untouched since "watch"
//	k:    get                                    k:~   expire after "ttl=D"
func (s *script) transaction(a args) (t wire.Transaction) {
	for _, word := range a.words {
		name, rest, isKey := strings.Cut(word, ":")
		key, value := []byte(name+":"), []byte(rest[min(1, len(rest)):])
		switch {
		case !isKey:
		case rest == "":
			t.Steps = append(t.Steps, wire.Step{Op: wire.Get, Key: key})
		case rest == "+":
			t.Steps = append(t.Steps, wire.Step{Op: wire.Increment, Key: key, Delta: 1})
		case rest[0] == '>':
			t.Steps = append(t.Steps, wire.Step{Op: wire.Put, Key: key, Value: value, Options: wire.Options{TTL: duration(cmp.Or(a.named["ttl"], "0"))}})
		case rest == "~":
			t.Steps = append(t.Steps, wire.Step{Op: wire.Expire, Key: key, Options: wire.Options{TTL: duration(a.named["ttl"])}})
		case rest == "!":
			t.Conditions = append(t.Conditions, wire.Condition{Test: wire.Untouched, Key: key, Number: s.watches[string(key)]})
		case rest == "?":
			t.Conditions = append(t.Conditions, wire.Condition{Test: wire.Absent, Key: key})
		default:
			t.Conditions = append(t.Conditions, wire.Condition{Test: wire.Equal, Key: key, Value: value})
		}
	}
	return t
}

// informedClient returns one that knows who leads the ranges of keys.
func (s *script) informedClient(keys ...[]byte) *client {
	cl := s.newClient()
	for _, key := range keys {
		r := s.ledger.owner(key)
		cl.routes[string(key)] = ranges.Route{Desc: r.latest(), Leader: r.leader.Node}
	}
	return cl
}

// transacting takes "&", "at=", "retrying=", "deadline=", "same-client" and "first-delayed=" as a request does.
func transacting(way txncheck.Way) func(*script, args) {
	return func(s *script, a args) {
		record, done := txncheck.Record{Transaction: s.transaction(a)}, false
		cl := s.informedClient(slices.Collect(record.Keys())...)
		if slices.Contains(a.words, "same-client") {
			cl = s.lastClient
		}
		cl.only, cl.firstDelay = nodeNamed(a.named["at"]), duration(cmp.Or(a.named["first-delayed"], "0"))
		cl.ofPort, cl.punctual = slices.Contains(a.words, "of-port"), a.named["deadline"] != ""
		cl.transact(&record, way, duration(cmp.Or(a.named["deadline"], a.named["retrying"], answerWithin.String())), func() {
			done = true
			line := [...]string{txncheck.Unknown: "unknown", txncheck.Applied: "ok", txncheck.NotApplied: "not applied"}[record.Fate]
			for i, o := range record.Outcomes {
				if op := record.Steps[i].Op; op == wire.Increment {
					line += fmt.Sprint(" ", o.Number)
				} else if op == wire.Get {
					line += " " + cmp.Or(string(o.Value), "none")
				}
			}
			s.printf("%s %s: %s", a.verb, a.words[0], line)
		})
		s.runUntil(wire.RetryWindow, func() bool { return done || slices.Contains(a.words, "&") && cl.asking == 0 })
	}
}

// scriptRun sends what one run of a script has come to, as package program does. Runs with the same "id=" are of
// one request, and "reply=" is this run's. It takes "&", "turn=" and "first-delayed=".
func (s *script) scriptRun(a args) {
	t, done := s.transaction(a), false
	key := t.Request().Key
	t.Tentative, t.Steps = true, append([]wire.Step{wire.Echo(key, []byte(a.named["reply"]))}, t.Steps...)
	if a.named["turn"] != "" {
		t.Turn = wire.Turn(a.number("turn"))
	}
	cl := s.informedClient(key)
	cl.runsPrograms = true
	cl.sessions[s.ledger.owner(key).id] = wire.WriteID{Session: wire.SessionID(a.number("id"))}
	cl.firstDelay = duration(cmp.Or(a.named["first-delayed"], "0"))
	cl.do(t.Request(), answerWithin, func(resp wire.Response) {
		done = true
		s.printf("run %s: %s %q", a.named["reply"], codeNames[resp.Code], wire.FindOutcome(resp.Value, 0).Value)
	})
	s.runUntil(wire.RetryWindow, func() bool { return done || slices.Contains(a.words, "&") && cl.asking == 0 })
}

// ask waits for the answer to a read.
func (s *script) ask(req wire.Request) (resp *wire.Response) {
	s.informedClient(req.Key).do(req, answerWithin, func(answer wire.Response) { resp = &answer })
	s.runUntil(2*answerWithin, func() bool { return resp != nil })
	return resp
}

func (s *script) watchKey(a args) {
	if s.watches == nil {
		s.watches = map[string]int64{}
	}
	s.watches[a.words[0]] = s.ask(wire.Request{Op: wire.Get, Key: []byte(a.words[0]), Options: wire.Options{Flags: wire.Watch}}).Number
}

// scanPage prints one page of a scan from a key, or with "back", down to it.
func (s *script) scanPage(a args) {
	req := wire.Request{Op: wire.Scan, Key: []byte(a.words[0]), End: []byte("z")}
	if slices.Contains(a.words, "back") {
		req = wire.ScanBack(req.Key, req.End)
	}
	resp := s.ask(req)
	s.printf("scan %s: %s %s, and goes on at %q", a.words[0], codeNames[resp.Code], resp.Pairs, resp.Resume)
}

// locks prints the keys that a range's leader has locked.
func (s *script) locks(a args) {
	var keys []string
	for in := range tableAt(s.leader(a.rng).node, a.rng).Intents() {
		for _, l := range in.Locks {
			keys = append(keys, string(l.Key))
		}
	}
	s.printf("%v has locked %v", a.rng, keys)
}

// A leader logs a Commit and is paused. It wakes to a retry and to its followers' old answers, and has not heard of its successor.
func TestADeposedLeaderAnswersARetryWithItsFirstTrysOutcome(t *testing.T) {
	s := newScript(t, plainProfile(3))
	s.run("increment a:\nwait 2s\nhold to=n1 type=AppResp")
	record := txncheck.Record{Transaction: s.transaction(args{words: []string{"a:+", "b:+"}})}
	p, answers := s.node(1).process, []wire.Code{}
	try := func() {
		req := record.Request()
		req.Range, req.ID, req.Deadline = ranges.FirstRange, wire.WriteID{Session: 1, Seq: 1}, clock.Never
		p.post(0, func() { p.serve(&req, nil, 0, func(resp wire.Response) { answers = append(answers, resp.Code) }) })
	}
	try()
	s.run("wait 50ms\npause n1\npass\ndrop to=n1\nincrement c:")
	try()
	s.run("resume n1\nwait 2ms\nrelease\nwait 100ms")
	if !slices.Equal(answers, []wire.Code{wire.OK, wire.OK}) {
		t.Errorf("the tries are answered with %v", answers)
	}
	s.expectOutput("pass\nget a:\nget b:", "get a:: ok 2\nget b:: ok 1\n")
}
