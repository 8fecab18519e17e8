package history

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// do returns a command that was sent at the given millisecond, and took one.
func do(at time.Duration, text, reply string) Op {
	op := Op{Key: "c", Kind: Change, Command: strings.Fields(text), Reply: reply, Call: at * ms, Return: (at + 1) * ms, Outcome: Done}
	if i := slices.IndexFunc(op.Command, func(word string) bool { return word == "PX" || word == "PEXPIRE" }); i >= 0 {
		op.TTL, _ = time.ParseDuration(op.Command[i+1] + "ms")
	}
	if slices.Contains([]string{"GET", "PTTL", "SCAN"}, op.Command[0]) {
		op.Kind = Get
	}
	return op
}

func restored(from, to time.Duration, value, pttl string) Op {
	return Op{Key: "c", Kind: Get, Command: []string{Restored}, Value: value, Reply: pttl, Call: from * ms, Return: to * ms, Outcome: Done}
}

// after says how long a backup was in storage.
func (op Op) after(d time.Duration) Op {
	op.TTL = d
	return op
}

// recovered lets the writes from 100 ms on be lost, at 200 ms.
func recovered(ops ...Op) []Op { return Recovered(ops, Span{100 * ms, 300 * ms}, 200*ms) }

// Each history is sound as it stands, and broken once its last operation has the other reply.
func TestOneWrongReplyIsCaught(t *testing.T) {
	set, lease, hour := do(1, "SET a", "OK"), do(1, "SET a PX 100", "OK"), do(1, "SET a PX 3600000", "OK")
	doubt := func(text string, seq int) Op { return do(5, text, "").piped(seq).ends(Unknown) }
	for name, c := range map[string]struct {
		ops   []Op
		wrong string
	}{
		"early expiry":               {[]Op{lease, do(98, "GET", "a")}, ""},
		"late expiry":                {[]Op{lease, do(1200, "GET", "")}, "a"},
		"back after it expired":      {[]Op{lease, do(110, "GET", ""), do(120, "GET", "")}, "a"},
		"back for a write":           {[]Op{lease, do(110, "GET", ""), do(120, "APPEND b", "1")}, "2"},
		"expired although renewed":   {[]Op{lease, do(50, "PEXPIRE 900", "1"), do(500, "GET", "a")}, ""},
		"expired although persisted": {[]Op{lease, do(50, "PERSIST", "1"), do(5000, "GET", "a")}, ""},
		"expired although replaced":  {[]Op{lease, do(50, "GETSET b", "a"), do(5000, "GET", "b")}, ""},
		"append drops the deadline":  {[]Op{hour, do(50, "APPEND b", "2"), do(60, "PTTL", "3599950")}, "-1"},
		"deadline comes forward":     {[]Op{hour, do(60, "PTTL", "3599950")}, "3000000"},
		"deadline creeps":            {[]Op{hour, do(3000000, "PTTL", "600100")}, "630000"},
		"expires one percent late":   {[]Op{hour, do(3636000, "GET", "")}, "a"},
		"does not age in a backup":   {[]Op{hour, restored(10, 20, "a", "3540000").after(time.Minute)}, "3599990"},
		"GT shortens":                {[]Op{hour, do(60, "PEXPIRE 100 GT", "0")}, "1"},
		"appended twice":             {[]Op{set, doubt("APPEND b", 1), do(9, "GET", "ab")}, "abb"},
		"not a prefix":               {[]Op{set, doubt("APPEND b", 1), doubt("APPEND c", 2), do(9, "GET", "ab")}, "ac"},
		"unknown write overtakes":    {[]Op{set, doubt("GETSET b", 1), do(7, "GET", "a").piped(2), do(9, "GET", "a")}, "b"},
		"refused but applied":        {[]Op{set, do(5, "GETDEL", "").ends(Refused), do(9, "GET", "a")}, ""},
		"taken twice":                {[]Op{set, do(5, "GETDEL", "a"), do(5, "GETDEL", "")}, "a"},
		"read sees a later write":    {[]Op{set, do(5, "SET b", "OK").piped(2), do(5, "GET", "a").piped(1)}, "b"},
		"scan misses a key":          {[]Op{set, do(5, "SCAN", "1")}, "0"},
		"restored without deadline":  {[]Op{hour, restored(10, 20, "a", "3599990")}, "-1"},
		"restored with less time":    {[]Op{hour, restored(10, 20, "a", "3599990")}, "1000"},
		"recovery loses too much":    {append(recovered(set, do(50, "SET b", "OK"), do(150, "SET c", "OK")), do(400, "GET", "b")), "a"},
		"recovery loses the middle":  {append(recovered(set, do(140, "APPEND b", "2"), do(150, "APPEND c", "3")), do(400, "GET", "ab")), "ac"},
		"loss after a recovery":      {append(recovered(set, do(350, "SET b", "OK")), do(400, "GET", "b")), "a"},
	} {
		if errs := Check(c.ops); errs != nil {
			t.Errorf("%s, sound: %v", name, errs)
		}
		c.ops[len(c.ops)-1].Reply = c.wrong
		if Check(c.ops) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestABackupHasAValueFromWhileItRan(t *testing.T) {
	for value, sound := range map[string]bool{"": false, "a": false, "b": true, "c": true, "d": false} {
		ops := []Op{do(1, "SET a", "OK"), do(5, "SET b", "OK"), do(15, "SET c", "OK"), do(25, "SET d", "OK"), restored(10, 20, value, "-1")}
		if errs := Check(ops); (errs == nil) != sound {
			t.Errorf("with %q: %v", value, errs)
		}
	}
}

func TestARecoveryMayLoseOnlyTheLastPuts(t *testing.T) {
	for value, sound := range map[string]bool{"": false, "a": false, "b": true, "c": true} {
		ops := recovered(op(Put, "a", ms, 2*ms), op(Put, "b", 50*ms, 51*ms), op(Put, "c", 150*ms, 151*ms), op(Get, value, 400*ms, 401*ms))
		if errs := Check(ops); (errs == nil) != sound {
			t.Errorf("with %q: %v", value, errs)
		}
	}
}
