package load

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// A batchStore holds a counter, and answers nothing until it is told to.
type batchStore struct {
	value   int64
	waiting []func()
	// apply carries out the nth request, counting from 0.
	apply func(s *batchStore, n int, op wire.Op) (int64, error)
	count int
	eager bool // It answers at once after all.
}

func applyFaithfully(s *batchStore, _ int, op wire.Op) (int64, error) {
	if op == wire.Increment {
		s.value++
	}
	return s.value, nil
}

func (s *batchStore) Start(req wire.Request, _ time.Duration, done func(wire.Response, error)) {
	n, err := s.apply(s, s.count, req.Op)
	s.count++
	s.waiting = append(s.waiting, func() { done(wire.Response{Number: n, Value: strconv.AppendInt(nil, n, 10)}, err) })
	if s.eager {
		s.answer()
	}
}

func (s *batchStore) answer() {
	for _, answer := range s.waiting {
		answer()
	}
	s.waiting = nil
}

func TestTheCounterChecksEveryAnswer(t *testing.T) {
	// answering returns a store that is faithful, except in what it tells some requests.
	answering := func(answers map[int]int64) func(*batchStore, int, wire.Op) (int64, error) {
		return func(s *batchStore, n int, op wire.Op) (int64, error) {
			value, _ := applyFaithfully(s, n, op)
			if answer, ok := answers[n]; ok {
				return answer, nil
			}
			return value, nil
		}
	}
	failing := func(reported error) func(*batchStore, int, wire.Op) (int64, error) {
		return func(s *batchStore, n int, op wire.Op) (int64, error) {
			value, _ := applyFaithfully(s, n, op)
			if n == 0 {
				return 0, reported
			}
			return value, nil
		}
	}
	// Requests 0 to 3 are in flight together, and then 4 and 5. Request 6 is the read-back.
	batches := []string{"iiri", "ri"}
	for name, tc := range map[string]struct {
		apply     func(*batchStore, int, wire.Op) (int64, error)
		pipelined bool
		want      string
	}{
		"no fault":                        {applyFaithfully, true, ""},
		"a write of unknown outcome":      {failing(client.ErrUnknown), true, ""},
		"a refused write applies":         {failing(client.ErrClosed), false, "was 4, and had to be from 4 to 3"},
		"a stale read":                    {answering(map[int]int64{4: 2}), false, "was 2, and had to be from 3"},
		"a read from the future":          {answering(map[int]int64{4: 5}), false, "was 5, and had to be from 3 to 4"},
		"the same number twice":           {answering(map[int]int64{1: 1}), false, "two increments returned 1"},
		"a lost write":                    {answering(map[int]int64{6: 3}), false, "was 3, and had to be from 4"},
		"concurrent writes swap":          {answering(map[int]int64{0: 2, 1: 1}), false, ""},
		"pipelined writes swap":           {answering(map[int]int64{0: 2, 1: 1}), true, "out of order"},
		"a read misses its earlier write": {answering(map[int]int64{2: 1}), true, "out of order"},
		"a read sees its later write":     {answering(map[int]int64{2: 3}), true, "out of order"},
	} {
		store := &batchStore{apply: tc.apply}
		c := NewCounter(store, workload.Rates{})
		if tc.pipelined {
			c = NewPipelinedCounter([]Sender{store}, workload.Rates{})
		}
		c.Start(1)
		for _, batch := range batches {
			for _, kind := range batch {
				c.send(c.strands[strings.IndexRune("ir", kind)], nil, c.d.now(), c.d.now())
			}
			store.answer()
		}
		store.eager = true
		result := c.Finish(t.Context(), quiet)
		if (result.Violations == 0) != (tc.want == "") || !strings.Contains(strings.Join(result.Problems, "\n"), tc.want) {
			t.Errorf("%s: got %d violations and %q, want %q", name, result.Violations, result.Problems, tc.want)
		}
	}
}
