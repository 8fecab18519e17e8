package collection

import (
	"math"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// These do what they would within MULTI: they check their timeouts, and answer nil at once if there is nothing to take.
var blockingCommands = []Command{
	{"blpop", writes, 2, many, poppingFirstElement(left)},
	{"brpop", writes, 2, many, poppingFirstElement(right)},
	{"bzpopmin", writes, 2, many, poppingFirstScored(false)},
	{"bzpopmax", writes, 2, many, poppingFirstScored(true)},
	{"blmpop", writes, 4, many, behindTimeout("LEFT", "RIGHT", popElementsFromFirst)},
	{"bzmpop", writes, 4, many, behindTimeout("MIN", "MAX", popScoredFromFirst)},
	{"brpoplpush", writes, 3, 3, func(c *call, args [][]byte) Reply { c.timeout(args[2]); return c.move(args, right, left) }},
	{"blmove", writes, 5, 5, func(c *call, args [][]byte) Reply {
		fromRight, toRight := c.either(args[2], "LEFT", "RIGHT"), c.either(args[3], "LEFT", "RIGHT")
		c.timeout(args[4])
		return c.move(args, fromRight, toRight)
	}},
}

const (
	errNegativeTimeout = Error("ERR timeout is negative")

	longestTimeoutMs = math.MaxInt64 / 2 / int64(time.Millisecond)
)

func parseSeconds(arg []byte) (time.Duration, error) {
	n, valid := numeral.ParseLongDouble(arg)
	if !valid {
		return 0, Error("ERR timeout is not a float or out of range")
	}
	seconds, _ := n.Float64()
	if ms := math.Ceil(seconds * 1000); ms >= 0 && ms < math.MaxInt64 {
		return time.Duration(min(int64(ms), longestTimeoutMs)) * time.Millisecond, nil
	}
	return 0, errNegativeTimeout // Redis says so of what overflows too.
}

func parseMillis(arg []byte) (time.Duration, error) {
	ms, valid := numeral.ParseInt(arg)
	if !valid {
		return 0, Error("ERR timeout is not an integer or out of range")
	} else if ms < 0 {
		return 0, errNegativeTimeout
	}
	return time.Duration(min(ms, longestTimeoutMs)) * time.Millisecond, nil
}

func (c *call) timeout(arg []byte) {
	_, err := parseSeconds(arg)
	c.Check(err)
}

func behindTimeout(front, back string, popFromFirst routine) routine {
	return func(c *call, args [][]byte) Reply {
		c.popFromFirst(args[1:], front, back, func([]byte, bool, int) Array { return nil }) // Its other mistakes come first.
		c.timeout(args[0])
		return popFromFirst(c, args[1:])
	}
}

func poppingFirst(pop func(c *call, key []byte) []Reply) routine {
	return func(c *call, args [][]byte) Reply {
		c.timeout(args[len(args)-1])
		for _, key := range args[:len(args)-1] {
			if popped := pop(c, key); len(popped) > 0 {
				return append(Array{key}, popped...)
			}
		}
		return NilArray{}
	}
}

func poppingFirstElement(atRight bool) routine {
	return poppingFirst(func(c *call, key []byte) []Reply { return pop(c.list(key), atRight, 1) })
}

func poppingFirstScored(highest bool) routine {
	return poppingFirst(func(c *call, key []byte) []Reply { return itemsOf(c.sorted(key).pop(highest, 1), true) })
}

// A Wait is what a command that has answered nil would block for.
type Wait struct {
	Keys    [][]byte
	Timeout time.Duration // Zero is none.

	kind tree.Kind
	ids  [][]byte // Of an XREAD, within its arguments.
}

// MayBlock reports whether Wait is not nil for some arguments.
func (cmd *Command) MayBlock() bool { return cmd.Name[0] == 'b' || cmd.Name == "xread" }

// Wait returns nil unless the command blocks. If it has a mistake, Run reports that either way.
func (cmd *Command) Wait(args [][]byte) *Wait {
	w, timeout := &Wait{Keys: cmd.Keys(args), kind: listKind}, args[len(args)-1]
	switch cmd.Name {
	case "blpop", "brpop":
	case "blmove", "brpoplpush":
		w.Keys = w.Keys[:1]
	case "blmpop":
		timeout = args[0]
	case "bzmpop":
		w.kind, timeout = sortedKind, args[0]
	case "bzpopmin", "bzpopmax":
		w.kind = sortedKind
	case "xread":
		return waitForStreams(args)
	default:
		return nil
	}
	w.Timeout, _ = parseSeconds(timeout)
	return w
}

func waitForStreams(args [][]byte) (w *Wait) {
	keys, ids := streamsOf(args)
	for option := range slices.Chunk(args, 2) {
		if len(keys) == 0 || is(option[0], "STREAMS") {
			break
		} else if is(option[0], "BLOCK") {
			w = &Wait{Keys: keys, kind: streamKind, ids: ids}
			w.Timeout, _ = parseMillis(option[1])
		}
	}
	return w
}

// Pin replaces each $ among the arguments of an XREAD by the ID that it stands for just now. get returns what a key holds.
func (w *Wait) Pin(get func(key []byte) ([]byte, error)) error {
	for i, id := range w.ids {
		if !is(id, "$") {
			continue
		}
		value, err := get(w.Keys[i])
		if err != nil {
			return err
		}
		w.ids[i] = Look(value).last.text()
	}
	return nil
}

// A Stock is what a key has for those who wait.
type Stock struct {
	Count int // Of what can be popped.

	kind tree.Kind
	last entryID
}

// Look takes what a key holds.
func Look(value []byte) (s Stock) {
	kind, entries, note := tree.Glance(value)
	switch s.kind = kind; {
	case kind == listKind:
		s.Count = entries
	case kind == sortedKind:
		s.Count = entries / 2
	case kind == streamKind && len(note) == len(entryID{}.key()):
		s.last = idFrom(note)
	}
	return s
}

// Takes reports whether the command uses up what it finds, so that others cannot have it.
func (w *Wait) Takes() bool { return w.kind != streamKind }

// A Claim is a Wait's view of one of its keys.
type Claim struct {
	kind tree.Kind
	seen entryID
}

// Claims returns one for each key.
func (w *Wait) Claims() []Claim { return slices.Repeat([]Claim{{kind: w.kind}}, len(w.Keys)) }

// Tries reports whether the command should run again, since its key has s. An XREAD does so once for each last ID.
func (c *Claim) Tries(s Stock) bool {
	if s.kind != c.kind || c.kind != streamKind {
		return s.kind == c.kind && s.Count > 0
	}
	isNew := s.last != c.seen
	c.seen = s.last
	return isNew
}
