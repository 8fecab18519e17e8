package collection

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/collection/tree/treetest"
)

type database struct {
	*treetest.Store
	t   *testing.T
	env Env
}

var byName = func() map[string]*Command {
	named := map[string]*Command{}
	for _, cmd := range Commands() {
		named[strings.ToUpper(cmd.Name)] = &cmd
	}
	return named
}()

func newDatabase(t *testing.T, pageBytes int) *database {
	s := treetest.New()
	matches := func(glob, text []byte) (bool, error) { return path.Match(string(glob), string(text)) }
	return &database{s, t, Env{Store: s, Rand: rand.New(rand.NewPCG(1, 2)), Now: time.UnixMilli(500), Matches: matches, pageBytes: pageBytes}}
}

// try also checks that a read, and a command that fails, write nothing.
func (d *database) try(args ...string) (Reply, error) {
	var words [][]byte
	for _, arg := range args[1:] {
		words = append(words, []byte(arg))
	}
	d.Counts = treetest.Counts{}
	cmd := byName[args[0]]
	reply, err := cmd.Run(d.env, words)
	if _, refused := reply.(Error); d.Writes > 0 && (refused || err != nil || !cmd.Writes) {
		d.t.Fatalf("%.100q => %v, %v, and wrote %d keys", args, reply, err, d.Writes)
	}
	return reply, err
}

func (d *database) do(args ...string) Reply {
	reply, err := d.try(args...)
	if err != nil {
		d.t.Fatalf("%.100q => %v", args, err)
	}
	return reply
}

// script takes lines of a command, =>, and the beginning of its reply.
func (d *database) script(text string) {
	d.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		if got := show(d.do(strings.Fields(command)...)); got != want && !(strings.HasPrefix(want, "ERR") && strings.HasPrefix(got, want)) {
			d.t.Errorf("%s => %s, not %s", command, got, want)
		}
	}
}

func show(r Reply) string {
	if text, ok := r.([]byte); ok {
		return string(text)
	}
	return fmt.Sprint(r)
}

// fill repeats a command for the numbers below n, which stand for each # in its last arguments.
func (d *database) fill(n int, name, key string, each ...string) {
	for from := 0; from < n; from += 10_000 {
		args := []string{name, key}
		for i := from; i < min(n, from+10_000); i++ {
			for _, arg := range each {
				args = append(args, strings.ReplaceAll(arg, "#", fmt.Sprint(i)))
			}
		}
		d.do(args...)
	}
}

func TestMembersAreDrawnEvenly(t *testing.T) {
	d := newDatabase(t, 64)
	d.fill(30, "HSET", "h", "#", "v#")
	for _, count := range []string{"10", "-10"} {
		times, repeats := map[string]int{}, 0
		for range 900 {
			drawn := map[string]bool{}
			for pair := range slices.Chunk(d.do("HRANDFIELD", "h", count, "WITHVALUES").(Pairs), 2) {
				if show(pair[1]) != "v"+show(pair[0]) {
					t.Fatalf("drew %s", pair)
				}
				drawn[show(pair[0])] = true
				times[show(pair[0])]++
			}
			repeats += 10 - len(drawn)
		}
		if all := slices.Sorted(maps.Values(times)); len(all) != 30 || all[0] < 240 || all[29] > 360 || (repeats > 0) != (count == "-10") {
			t.Errorf("with %s there were %d repeats, and members came %v times", count, repeats, all)
		}
	}
}

func TestPopsGiveEachMemberOnceAndLeaveNothing(t *testing.T) {
	d, seen := newDatabase(t, 64), map[string]bool{}
	d.fill(500, "SADD", "s", "#")
	for popped := 0; popped < 500; {
		for _, member := range append(Set{d.do("SPOP", "s")}, d.do("SPOP", "s", "12").(Set)...) {
			seen[show(member)] = true
			popped++
		}
		if len(seen) != popped || d.do("SCARD", "s") != 500-popped {
			t.Fatalf("%d pops gave %d members", popped, len(seen))
		}
	}
	if len(d.Values) > 0 {
		t.Errorf("%d keys are left", len(d.Values))
	}
}

func TestAScanGivesEachLastingMemberOnce(t *testing.T) {
	d, times, owners := newDatabase(t, 64), map[string]int{}, map[uint32]string{}
	d.fill(300, "ZADD", "z", "#", "lasting#")
	for i := 0; ; i++ { // Two members of one hash must come in one reply.
		member := fmt.Sprint("lasting-", i)
		if twin := owners[uint32(xxhash.Sum64String(member))]; twin != "" {
			d.do("ZADD", "z", "1", member, "1", twin)
			break
		}
		owners[uint32(xxhash.Sum64String(member))] = member
	}
	calls := 0
	for cursor := "0"; (calls == 0 || cursor != "0") && calls < 1000; calls++ {
		reply := d.do("ZSCAN", "z", cursor, "COUNT", "1", "MATCH", "lasting*").(Array)
		for pair := range slices.Chunk(reply[1].(Array), 2) {
			times[show(pair[0])]++
		}
		cursor = show(reply[0])
		d.do("ZADD", "z", "5", fmt.Sprint("passing", calls), "-1", fmt.Sprint("lasting", calls%300))
		d.do("ZREM", "z", fmt.Sprint("passing", calls-50))
	}
	if len(times) != 302 || slices.Max(slices.Collect(maps.Values(times))) != 1 || calls < 301 || calls == 1000 {
		t.Errorf("%d calls gave %v", calls, times)
	}
}

func TestTheIDsOfAStreamOnlyRise(t *testing.T) {
	d := newDatabase(t, 0)
	d.script(`
		XADD x * f v => 500-0
		XADD x * f v => 500-1
		XADD x 900-18446744073709551614 f v => 900-18446744073709551614
		XADD x MAXLEN 0 * f v => 900-18446744073709551615
		XLEN x => 0
		XADD x 900-* f v => ERR The ID specified in XADD is equal or smaller
		XADD x * f v => 901-0
		XADD x * f v => 901-1
		XADD x 18446744073709551615-18446744073709551615 f v => 18446744073709551615-18446744073709551615
		XADD x * f v => ERR The stream has exhausted
		XTRIM x MAXLEN ~ 0 LIMIT 1 => 1
		XTRIM x MINID ~ 902 => 1
		XLEN x => 1`)
}

// A write would abort another client's WATCH.
func TestACommandThatChangesNothingWritesNothing(t *testing.T) {
	d := newDatabase(t, 0)
	d.script("SADD s a => 1\nZADD z 1 a => 1\nHSET h a 1 => 1\nRPUSH l a => 1\nXADD x 1 f v => 1-0")
	for command := range strings.SplitSeq("SADD s a;SREM s b;SMOVE s s a;SPOP s 0;ZADD z 1 a;ZADD none XX 1 a;ZREMRANGEBYSCORE z 2 3;ZPOPMIN none;"+
		"HSETNX h a 2;HDEL h b;LREM l 0 b;LPOP none;LPUSHX none a;RPOPLPUSH none l;XDEL x 2;XTRIM x MAXLEN 1;XTRIM none MAXLEN 0", ";") {
		if reply := d.do(strings.Fields(command)...); d.Writes > 0 {
			t.Errorf("%s => %v, and wrote", command, reply)
		}
	}
}

func TestNoCommandTakesOrGivesWithoutBound(t *testing.T) {
	d, long := newDatabase(t, 0), strings.Repeat("v", 1e6)
	d.do("HSET", "h", "f", long)
	d.do("XADD", "x", "1", "f", long)
	d.fill(5000, "SADD", "s", "#")
	for range 20 {
		d.do("RPUSH", "l", long)
	}
	for _, test := range []struct {
		want error
		args []string
	}{
		{tree.ErrTooMuch, []string{"SRANDMEMBER", "s", "-9223372036854775807"}},
		{tree.ErrTooMuch, []string{"HRANDFIELD", "h", "-20", "WITHVALUES"}},
		{tree.ErrTooMuch, append([]string{"HMGET", "h"}, slices.Repeat([]string{"f"}, 20)...)},
		{tree.ErrTooMuch, slices.Concat([]string{"XREAD", "STREAMS"}, slices.Repeat([]string{"x"}, 20), slices.Repeat([]string{"0"}, 20))},
		{tree.ErrTooMuch, append([]string{"SUNION"}, slices.Repeat([]string{"s"}, 16000)...)},
		{tree.ErrTooMuch, []string{"LRANGE", "l", "0", "-1"}},
		{tree.ErrLong, []string{"ZADD", "z", "1", "a", "2", long[:maxMemberBytes+1]}},
		{nil, []string{"ZADD", "z", "2", long[:maxMemberBytes]}},
		{tree.ErrLong, []string{"RPUSH", "l", long + long}},
		{nil, []string{"LTRIM", "l", "0", "0"}},
	} {
		if _, err := d.try(test.args...); err != test.want {
			t.Errorf("%.20q => %v", test.args[:2], err)
		}
	}
}

func TestTheCostOfACommandFollowsWhatItTouches(t *testing.T) {
	d := newDatabase(t, 0)
	const n, levels = 30_000, 4
	d.fill(n, "HSET", "h", "#", "#")
	d.fill(n, "SADD", "s", "#")
	d.fill(n, "ZADD", "z", "#", "#")
	d.fill(n, "RPUSH", "l", "#")
	for command := range strings.SplitSeq("HSET h new 1;HGET h 77;HDEL h 78;HSCAN h 123456789;HRANDFIELD h;SADD few 5 6;SINTER s few;SDIFF few s;SINTERCARD 2 s s LIMIT 3;SPOP s;"+
		"ZADD z 5 20000;ZRANK z 15000;ZCOUNT z 10 25000;ZRANGE z -inf +inf BYSCORE LIMIT 15000 5;ZPOPMIN z;ZREMRANGEBYSCORE z 100 100;"+
		"LPUSH l a;RPOP l;LINDEX l 15000;LSET l 15000 a;LRANGE l 15000 15005;LREM l -1 29990;LPOS l 3;LMOVE l l LEFT RIGHT", ";") {
		reply := d.do(strings.Fields(command)...)
		if _, refused := reply.(Error); refused || max(d.Reads, d.Writes) > 3*levels {
			t.Errorf("%s => %v, at %+v", command, reply, d.Counts)
		}
	}
}

// The Go client can write a sound tree whose entries are not those of its kind.
func TestEntriesOfAnotherKindGiveAtWorstAnError(t *testing.T) {
	m, damaged := &maker{Rand: rand.New(rand.NewPCG(5, 6))}, 0
	all := strings.FieldsFunc(forms, func(r rune) bool { return r == ';' || r == '\n' })
	for range 100 {
		d := newDatabase(t, 64)
		err := tree.Run(d.Store, func(f *tree.Forest) {
			for kind, key := range []string{"h1", "s1", "z1", "l1", "x1"} {
				for range m.IntN(6) {
					f.Open([]byte(key), tree.Kind(kind+1)).Put([]byte(m.word("member")), []byte(m.word("value")))
				}
			}
		})
		for i := 0; i < 200 && (err == nil || errors.Is(err, tree.ErrDamaged)); i++ {
			_, err = d.try(m.command(all[m.IntN(len(all))])...)
			damaged += countOf(err != nil)
		}
		if err != nil && !errors.Is(err, tree.ErrDamaged) {
			t.Fatal(err)
		}
	}
	if damaged == 0 {
		t.Error("no damage was noticed")
	}
}

func TestAStreamTellsItsLastIDAlthoughTheEntryIsGone(t *testing.T) {
	d := newDatabase(t, 0)
	const info = "*10 $6 length :%d $17 last-generated-id $3 7-4 $6 groups :0 $11 first-entry %[2]s $10 last-entry %[2]s "
	for _, step := range [][2]string{
		{"XINFO STREAM x", "-ERR no such key "},
		{"XADD x 7-3 f v", "$3 7-3 "},
		{"XADD x 7-4 f v", "$3 7-4 "},
		{"XDEL x 7-4", ":1 "},
		{"XINFO STREAM x", fmt.Sprintf(info, 1, "*2 $3 7-3 *2 $1 f $1 v")},
		{"XDEL x 7-3", ":1 "},
		{"XINFO STREAM x", fmt.Sprintf(info, 0, "$-1")},
	} {
		reply, err := d.try(strings.Fields(step[0])...)
		if got := strings.ReplaceAll(string(AppendReply(nil, reply, false)), "\r\n", " "); err != nil || got != step[1] {
			t.Errorf("%s => %s, %v", step[0], got, err)
		}
	}
}
