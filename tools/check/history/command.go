package history

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// These commands are not Redis's. They put what an operator did into a key's history.
const (
	// Restored is what a restore gave back, as a read that lasts as long as the backup did.
	// Value is the value, Reply is that of PTTL, which came TTL after the backup's end, and took Grace.
	Restored = "RESTORED"

	// A recovery may take a key back, at Rewind, to what it was at Mark.
	Mark   = "MARK"
	Rewind = "REWIND"
)

func hasCommands(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Command != nil })
}

// An entry is what a key holds. The zero entry is a missing key.
type entry struct {
	value            string
	ttl              time.Duration // As it was given, or 0.
	earliest, latest time.Duration // When it may expire, and when it must have.
	loose            bool
}

// expiring returns e with the time to live that op gives, if any.
func (e entry) expiring(op Op) entry {
	if op.TTL == 0 {
		return entry{value: e.value}
	}
	e.ttl, e.earliest, e.latest, e.loose = op.TTL, op.Call+op.TTL, never, op.Loose
	if op.Outcome == Done {
		e.latest = op.Return + e.longest() + op.Grace
	}
	return e
}

// longest is the most that e's time to live lasts while its range keeps its leader.
func (e entry) longest() time.Duration {
	if e.loose {
		return e.ttl + e.ttl*21/1000 + time.Second
	}
	return e.ttl + e.ttl/1000 + time.Second
}

// couldHaveLeft reports whether PTTL could give reply for e, at some time between from and by.
func (e entry) couldHaveLeft(reply string, from, by time.Duration) bool {
	ms, _ := strconv.Atoi(reply)
	left := time.Duration(ms) * time.Millisecond
	switch {
	case e.value == "":
		return ms == -2
	case e.ttl == 0:
		return ms == -1
	case e.loose:
		return ms >= 0 && left <= e.longest() && left+time.Millisecond >= (e.earliest-by)/100*99
	}
	return ms >= 0 && left <= min(e.longest(), e.latest-from) && left+time.Millisecond >= (e.earliest-by)/1000*999
}

func bit(b bool) string {
	if b {
		return "1"
	}
	return "0"
}

// apply returns what the key could hold after op, if it held e. That is nothing if op's reply rules e out.
func (e entry) apply(op Op) []entry {
	gives := func(reply string, next entry) []entry {
		if op.Outcome == Done && op.Reply != reply {
			return nil
		}
		return []entry{next}
	}
	onlyIf := func(ok bool, next []entry) []entry {
		if !ok {
			return nil
		}
		return next
	}
	exists, changed := e.value != "", e
	has := func(option string) bool { return slices.Contains(op.Command[1:], option) }
	switch op.Command[0] {
	case "GET", "MGET", "RANGE":
		return gives(e.value, e)
	case "EXISTS", "KEYS", "SCAN":
		return gives(bit(exists), e)
	case "STRLEN":
		return gives(strconv.Itoa(len(e.value)), e)
	case "PTTL":
		return onlyIf(e.couldHaveLeft(op.Reply, op.Call, op.Return), []entry{e})
	case Restored:
		by := op.Return + op.TTL
		expiredSince := op.Value == "" && e.ttl > 0 && e.earliest <= by
		return onlyIf(expiredSince || op.Value == e.value && e.couldHaveLeft(op.Reply, by-op.Grace, by), []entry{e})
	case "SET":
		reply, next := "OK", entry{value: op.Command[1]}.expiring(op)
		if has("KEEPTTL") {
			changed.value = next.value
			next = changed
		}
		if has("NX") && exists || has("XX") && !exists || has("IFEQ") && op.Command[3] != e.value {
			reply, next = "", e
		}
		if has("GET") {
			reply = e.value
		}
		return gives(reply, next)
	case "GETSET":
		return gives(e.value, entry{value: op.Command[1]})
	case "GETDEL":
		return gives(e.value, entry{})
	case "DEL":
		return gives(bit(exists), entry{})
	case "DELIFEQ":
		if op.Command[1] == e.value {
			return gives("1", entry{})
		}
		return gives("0", e)
	case "APPEND":
		changed.value += op.Command[1]
		return gives(strconv.Itoa(len(changed.value)), changed)
	case "INCR":
		n, err := strconv.ParseInt(cmp.Or(e.value, "0"), 10, 64)
		if err != nil {
			return gives("ERR", e)
		}
		changed.value = strconv.FormatInt(n+1, 10)
		return gives(changed.value, changed)
	case "GETEX":
		if !exists {
			return gives("", e)
		}
		return gives(e.value, e.expiring(op))
	case "PERSIST":
		return gives(bit(e.ttl > 0), e.expiring(op))
	case "PEXPIRE":
		next := e.expiring(op)
		may := exists && !(has("NX") && e.ttl > 0) && !((has("XX") || has("GT")) && e.ttl == 0)
		mayNot := !may
		if later, sooner := next.latest > e.earliest, next.earliest < e.latest; e.ttl > 0 && has("GT") {
			may, mayNot = later, sooner
		} else if e.ttl > 0 && has("LT") {
			may, mayNot = sooner, later
		}
		return append(onlyIf(may, gives("1", next)), onlyIf(mayNot, gives("0", e))...)
	}
	panic(fmt.Sprint("no model of ", op.Command))
}

// A position is a point in the search for an order of one key's operations.
type position struct {
	taken       string // A byte for each operation: 0 until it is placed, and then applied or skipped.
	now, marked entry
	notBefore   time.Duration // The earliest that the last expiry can have been.
}

const applied, skipped = "\x01", "\x02"

// checkCommands searches for an order of ops that explains every reply. An expiry, and whether a write in doubt
// applied, are choices of the search. Porcupine would carry all their combinations along at once, which is too slow.
func checkCommands(record []Op) error {
	var ops []Op
	for _, op := range record {
		if op.Command == nil {
			op.Command, op.Reply = []string{"GET"}, op.Value
		}
		if op.InDoubt() {
			op.Return = never
		} else if op.Outcome != Done {
			continue
		}
		ops = append(ops, op)
	}
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(a.Seq, b.Seq)) })
	s := search{ops: ops, tried: map[position]bool{}}
	last := map[int]int{}
	for i, op := range ops {
		s.after = append(s.after, last[op.Conn]-1)
		if op.Conn > 0 {
			last[op.Conn] = i + 1
		}
	}
	switch {
	case s.from(position{taken: string(make([]byte, len(ops)))}):
		return nil
	case len(s.tried) > searchLimit:
		return fmt.Errorf("undecided: the search of %d commands was given up", len(ops))
	}
	return fmt.Errorf("no order of %d commands explains %v", len(ops), s.stuckAt)
}

const searchLimit = 3_000_000

type search struct {
	ops     []Op
	after   []int // The operation that precedes each on its connection, or -1.
	tried   map[position]bool
	stuckAt Op // The latest answer that the search has had to explain next.
}

func (s *search) from(p position) bool {
	if s.tried[p] || len(s.tried) > searchLimit {
		return false
	}
	s.tried[p] = true
	due := Op{Return: never} // Of the operations that are left, the first to be answered.
	for i, op := range s.ops {
		if p.taken[i] == 0 && op.Return < due.Return {
			due = op
		}
	}
	if due.Return == never {
		return true
	}
	if due.Return > s.stuckAt.Return {
		s.stuckAt = due
	}
	if due.Return < p.notBefore {
		return false
	}
	for _, inDoubt := range []bool{false, true} {
		for i, op := range s.ops {
			if op.Call > due.Return {
				break
			}
			if op.InDoubt() == inDoubt && p.taken[i] == 0 && (s.after[i] < 0 || p.taken[s.after[i]] != 0) && s.place(p, i) {
				return true
			}
		}
	}
	if p.now.ttl > 0 {
		p.now, p.notBefore = entry{}, max(p.notBefore, p.now.earliest)
		return s.from(p)
	}
	return false
}

// place tries each way in which the i-th operation could come next.
func (s *search) place(p position, i int) bool {
	op, before := s.ops[i], s.after[i]
	taken := func(how string) string { return p.taken[:i] + how + p.taken[i+1:] }
	if op.InDoubt() && op.Conn > 0 {
		skip := p
		skip.taken = taken(skipped)
		if s.from(skip) {
			return true
		}
		// Of the writes of one pipeline that end as UNKNOWN, only a prefix applies.
		if op.Outcome == Unknown && before >= 0 && s.ops[before].Call == op.Call && p.taken[before] == skipped[0] {
			return false
		}
	}
	next := []entry{p.now}
	switch op.Command[0] {
	case Mark:
		p.marked = p.now
	case Rewind:
		next[0], p.marked = p.marked, entry{}
	default:
		if p.now.ttl > 0 && op.Call > p.now.latest {
			return false
		}
		next = p.now.apply(op)
	}
	p.taken = taken(applied)
	return slices.ContainsFunc(next, func(e entry) bool {
		p.now = e
		return s.from(p)
	})
}

// Recovered returns the history of one key that a recovery has listed, such that Check allows it to have
// lost its last writes: those acknowledged during atRisk, which ends with the recovery. It may have lost no others.
func Recovered(ops []Op, atRisk Span, lostAt time.Duration) []Op {
	if hasCommands(ops) {
		const operator = 1 << 30
		mark := Op{Key: ops[0].Key, Kind: Change, Command: []string{Mark}, Conn: operator, Call: atRisk.From, Return: atRisk.To, Outcome: Done}
		rewind := mark
		rewind.Command, rewind.Call = []string{Rewind}, lostAt
		ops = slices.Concat(ops, []Op{mark, rewind})
		for i := range ops {
			if ops[i].Call < atRisk.To {
				ops[i].Grace += 2 * (atRisk.To - atRisk.From) // Its clock was set back, and stood still.
			}
		}
		return ops
	}
	var kept []Op
	for _, op := range ops {
		if op.Outcome == Done && op.Return >= atRisk.From && op.Call <= lostAt {
			if op.Kind == Get || op.Mismatch {
				continue
			}
			op.Outcome = Unknown
		}
		if op.Kind == Swap && !op.Mismatch && op.Return >= atRisk.From {
			op.Kind = Put // The read of what it expected may just have been dropped.
		}
		kept = append(kept, op)
	}
	return kept
}
