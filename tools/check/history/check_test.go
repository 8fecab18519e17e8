package history

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func op(kind Kind, value string, call, ret time.Duration) Op {
	return Op{Key: "k", Kind: kind, Value: value, Call: call, Return: ret, Outcome: Done}
}

func (op Op) ends(o Outcome) Op      { op.Outcome = o; return op }
func (op Op) piped(seq int) Op       { op.Conn, op.Seq = 77, seq; return op }
func (op Op) at(key string) Op       { op.Key = key; return op }
func (op Op) expects(old string) Op  { op.Expect = old; return op }
func (op Op) mismatch(old string) Op { op.Expect, op.Mismatch = old, true; return op }

func TestSoundHistoriesPass(t *testing.T) {
	for name, ops := range map[string][]Op{
		"concurrent writes":  {op(Put, "a", 1, 4), op(Put, "b", 2, 3), op(Get, "a", 5, 6)},
		"late unknown write": {op(Put, "a", 1, 2).ends(Unknown), op(Get, "", 3, 4), op(Get, "a", 5, 6)},
		"unknown delete":     {op(Put, "a", 1, 2), op(Put, "", 3, 4).ends(Unknown), op(Get, "a", 5, 6)},
		"unseen write":       {op(Put, "a", 1, 2), op(Put, "b", 3, 4).ends(Lost), op(Swap, "c", 5, 6).mismatch("a")},
		"unknown increment":  {op(Increment, "", 1, 2).ends(Unknown), op(Increment, "2", 3, 4), op(Get, "2", 5, 6)},
		"equal reads":        {op(Increment, "1", 1, 2), op(Get, "1", 5, 6).piped(1), op(Get, "1", 3, 4)},
	} {
		if errs := Check(ops); errs != nil {
			t.Errorf("%s: %v", name, errs)
		}
	}
}

func TestBrokenHistoriesFail(t *testing.T) {
	for name, ops := range map[string][]Op{
		"stale read":           {op(Put, "a", 1, 2), op(Put, "b", 3, 4), op(Get, "a", 5, 6)},
		"lost write":           {op(Put, "a", 1, 2), op(Get, "", 3, 4)},
		"lost delete":          {op(Put, "a", 1, 2), op(Put, "", 3, 4), op(Get, "a", 5, 6)},
		"refused but applied":  {op(Put, "a", 1, 2).ends(Refused), op(Get, "a", 3, 4)},
		"garbled value":        {op(Put, "a", 1, 2), op(Get, "x", 3, 4)},
		"two swaps win":        {op(Put, "a", 1, 2), op(Swap, "b", 3, 4).expects("a"), op(Swap, "c", 3, 4).expects("a")},
		"false mismatch":       {op(Put, "a", 1, 2), op(Swap, "b", 3, 4).mismatch("a")},
		"pipeline reordered":   {op(Put, "a", 1, 4).piped(1), op(Put, "b", 1, 4).piped(2), op(Get, "a", 5, 6)},
		"read sees later":      {op(Get, "a", 1, 4).piped(1), op(Put, "a", 1, 4).piped(2)},
		"unknown overtakes":    {op(Put, "a", 1, 2).piped(1).ends(Unknown), op(Get, "", 3, 4).piped(2), op(Get, "a", 5, 6)},
		"same sum twice":       {op(Increment, "1", 1, 4), op(Increment, "1", 2, 3)},
		"increment twice":      {op(Increment, "1", 1, 2), op(Increment, "3", 3, 4)},
		"refused increment":    {op(Increment, "", 1, 2).ends(Refused), op(Get, "1", 3, 4)},
		"stale counter":        {op(Increment, "1", 1, 2), op(Get, "", 3, 4)},
		"increments reordered": {op(Increment, "2", 1, 4).piped(1), op(Increment, "1", 1, 4).piped(2)},
		"undocumented answer":  {op(Get, "", 1, 2).ends(Invalid)},
	} {
		if Check(ops) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestASavedRecordCanBeDoctored(t *testing.T) {
	record := []Op{
		op(Put, "a", 1, 2), op(Put, "b", 3, 4), op(Get, "b", 5, 6),
		op(Put, "a", 1, 2).at("once"), op(Get, "a", 5, 6).at("once"),
		op(Increment, "1", 1, 2).at("n"), op(Get, "1", 5, 6).at("n"),
		do(1, "SET a PX 100", "OK"), do(50, "GET", "a"), do(200, "GET", ""), restored(300, 400, "", "-2"), op(Get, "", time.Second, time.Second).at("c"),
	}
	path := filepath.Join(t.TempDir(), "record")
	if err := Save(path, record); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil || !reflect.DeepEqual(loaded, record) {
		t.Fatalf("loaded %v, %v", loaded, err)
	}
	if n, err := Doctor(loaded); n != len(forgeries) || err != nil {
		t.Errorf("planted %d: %v", n, err)
	}
}

func TestLongestGap(t *testing.T) {
	times := []time.Duration{9, 1, 3, 30}
	for span, want := range map[Span]Span{{0, 10}: {3, 9}, {2, 20}: {9, 20}, {10, 12}: {10, 12}} {
		if got := LongestGap(times, span); got != want {
			t.Errorf("in %v: got %v, want %v", span, got, want)
		}
	}
}
