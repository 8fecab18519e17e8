package program

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A guessingNode has one range below "m", and one above. Every key holds "new", and is guessed to hold guess.
type guessingNode struct {
	slowNode
	guess   string
	deposed bool

	mu             sync.Mutex
	reads, commits int
}

func (n *guessingNode) Guess([]byte, bool) ([]byte, bool, bool) {
	return []byte(n.guess), n.guess != "", true
}

func (*guessingNode) ClusterVersion() version.Version { return version.Binary }

func (*guessingNode) SpanOf(key []byte) ranges.Span {
	if string(key) < "m" {
		return ranges.Span{End: "m"}
	}
	return ranges.Span{Start: "m"}
}

func (n *guessingNode) Start(_ wire.Request, _ time.Duration, done func(wire.Response, error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reads++
	done(wire.Response{Value: []byte("new")}, nil)
}

func (n *guessingNode) Submit(req *wire.Request, done func(wire.Response)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.commits++
	t := wire.ReadTransaction(codec.NewReader(req.Value))
	resp := wire.Response{Value: wire.AppendOutcome(nil, 0, wire.Outcome{Value: t.Steps[0].Value})}
	for i, c := range t.Conditions {
		if c.Test != wire.Equal || string(c.Value) != "new" {
			resp = wire.Response{Code: wire.No, Number: int64(i)}
		}
	}
	if n.deposed {
		resp = wire.Response{Code: wire.NotLeader}
	}
	time.AfterFunc(commitTakes, func() { done(resp) })
}

// run has some copies of a program run at once. Its reply is the value of its first key, unless that makes it fail.
func (n *guessingNode) run(copies int, keys string, then func(value []byte, keys *Keys) error) (replies string) {
	declared := bytes.Fields([]byte(keys))
	r := NewRunner(n, func(_ []byte, keys *Keys) ([]byte, error) {
		seen, err := keys.Take(wire.Step{Op: wire.Get, Key: declared[0]})
		if err == nil && then != nil {
			err = then(seen.Value, keys)
		}
		if err != nil || keys.Check() != nil {
			keys.Discard()
			return []byte("failed"), nil
		}
		return fmt.Appendf(nil, "(%s)", seen.Value), nil
	}, 32<<20)
	answers := make(chan wire.Response, copies)
	for range copies {
		req := (&Program{Keys: declared}).Request()
		req.Deadline = clock.Now().Add(2500 * time.Millisecond)
		r.Run(&req, func(resp wire.Response) { answers <- resp })
	}
	for range copies {
		replies += string((<-answers).Value)
	}
	time.Sleep(time.Second)
	if held := r.bytes.Load(); held != 0 {
		replies += fmt.Sprint(" with ", held, " bytes still held")
	}
	return replies
}

func TestAProgramReadsOnlyTheKeysOfOtherRanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &guessingNode{guess: "new"}
		if got := n.run(1, "a b c x", nil); got != "(new)" || n.reads != 1 || n.commits != 1 {
			t.Errorf("%s after %d reads and %d commits", got, n.reads, n.commits)
		}
	})
}

func TestAStaleGuessNeverDecidesAReply(t *testing.T) {
	ifStale := func(do func(*Keys) error) func([]byte, *Keys) error {
		return func(value []byte, keys *Keys) error {
			if string(value) == "new" {
				return nil
			}
			return do(keys)
		}
	}
	readTooMany := func(keys *Keys) (err error) {
		for i := 0; i <= wire.MaxTransactionItems && err == nil; i++ {
			_, err = keys.Take(wire.Step{Op: wire.Get, Key: fmt.Append(nil, i)})
		}
		return err
	}
	for name, test := range map[string]struct {
		guess string
		then  func([]byte, *Keys) error
	}{
		"it only reads":               {"old", nil},
		"it finds nothing":            {"", nil},
		"it fails":                    {"old", ifStale(func(*Keys) error { return errLate })},
		"it reads more than it tests": {"old", ifStale(readTooMany)},
		"the value is too large":      {strings.Repeat("o", 17<<20), nil},
	} {
		bubble.Test(t, func(t *testing.T) {
			for _, copies := range []int{1, 3} {
				n := &guessingNode{guess: test.guess}
				if got := n.run(copies, "a", test.then); got != strings.Repeat("(new)", copies) || n.commits > 2*copies {
					t.Errorf("if %s: %.100s after %d commits", name, got, n.commits)
				}
			}
		})
	}
}

func TestAProgramThatIsTooLargeAnywayStillSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &guessingNode{guess: "new"}
		if got := n.run(3, "a", func(_ []byte, keys *Keys) error { return keys.Reserve(1 << 30) }); got != "failedfailedfailed" || n.commits != 3 {
			t.Errorf("%s after %d commits", got, n.commits)
		}
	})
}

func TestADeposedLeaderGivesNoReplyFromItsGuesses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if got := (&guessingNode{guess: "old", deposed: true}).run(2, "a", nil); got != "" {
			t.Errorf("it replied %s", got)
		}
	})
}
