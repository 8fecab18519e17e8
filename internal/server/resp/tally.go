package resp

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// Replies describes some replies of one connection that are alike, and leave together.
type Replies struct {
	Command string // One of Commands, or empty if the name was not, or could not be read.
	Kind    Kind
	Error   string        // One of Errors, or empty for success.
	Took    time.Duration // Since the commands were read.
	Count   int
}

// Errors returns the words with which an error reply may begin.
func Errors() []string {
	return []string{tryAgain, unknown, "ERR", "EXECABORT", "NOAUTH", "NOPERM", "NOPROTO", "NOSCRIPT", "WRONGPASS", "WRONGTYPE"}
}

// A Kind says what a command asked of the cluster.
type Kind uint8

const (
	Local Kind = iota // Nothing: the node answered by itself, or refused the command as it read it.
	Read
	Write
)

// A tally gathers Replies until they leave. A pipeline's commands then share one reading of
// the clock, and one update of the counters that all connections contend for.
type tally struct {
	groups [4]group
	used   int
}

type group struct {
	groupKey
	count int
}

type groupKey struct {
	verb   *verb
	readAt clock.Time
	kind   Kind
	failed string
}

func (t *tally) add(c *command, observe func(Replies)) {
	if c.isPack() {
		for _, m := range c.atom.packed {
			t.add(m, observe)
		}
		return
	}
	v := c.verb
	key := groupKey{verb: v, readAt: c.readAt, failed: c.failed}
	switch {
	case v == nil && c.failed == "":
		return // A blank line.
	case c.shape == literal:
	case c.op.Writes():
		key.kind = Write
	default:
		key.kind = Read
	}
	if c.undecided() {
		key.failed = unknown
	}
	for i := range t.used {
		if t.groups[i].groupKey == key {
			t.groups[i].count++
			return
		}
	}
	if t.used == len(t.groups) {
		t.flush(observe)
	}
	t.groups[t.used] = group{key, 1}
	t.used++
}

func (t *tally) flush(observe func(Replies)) {
	if t.used == 0 {
		return
	}
	now := clock.Now()
	for _, g := range t.groups[:t.used] {
		replies := Replies{Kind: g.kind, Error: g.failed, Took: now.Sub(g.readAt), Count: g.count}
		if g.verb != nil {
			replies.Command = g.verb.name
		}
		observe(replies)
	}
	t.used = 0
}
