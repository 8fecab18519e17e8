package resp

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// startRedis starts a real Redis to compare with, or skips the test.
func startRedis(t *testing.T) *client {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skip("redis-server is not installed")
	}
	dir := t.TempDir()
	server := exec.Command("redis-server", "--port", "0", "--unixsocket", filepath.Join(dir, "s"), "--save", "", "--dir", dir)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		server.Process.Kill()
		server.Wait()
	})
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if socket, err := net.Dial("unix", filepath.Join(dir, "s")); err == nil {
			return newClient(t, socket)
		} else if time.Now().After(giveUp) {
			t.Fatal(err)
		}
	}
}

// A commandMaker draws commands that Redis 7 has, on a few keys, with right and wrong options.
type commandMaker struct {
	*rand.Rand
	now   time.Time
	times int64 // Drawn so far.
}

func (m *commandMaker) oneOf(words ...string) string { return words[m.IntN(len(words))] }

// time returns a count of units. Any two times to live are over a day apart, so that neither
// the test's duration nor the servers' clocks can change how they compare.
func (m *commandMaker) time(unit string) string {
	if m.IntN(6) == 0 {
		return m.oneOf("0", "-1", "-9223372036854775808", "1.5", "x", "9223372036854775808", "+5")
	}
	m.times++
	ms := (1 + m.times*7919%30011) * 2 * (24 * time.Hour).Milliseconds()
	if u := timeUnits[unit]; u.absolute && m.IntN(5) == 0 {
		return "1000" // Long ago.
	} else if u.absolute {
		ms += m.now.UnixMilli()
	}
	return strconv.FormatInt(ms/int64(timeUnits[unit].ms), 10)
}

func (m *commandMaker) options(words ...string) (args []string) {
	for range m.IntN(4) {
		word := m.oneOf(words...)
		args = append(args, m.oneOf(word, strings.ToUpper(word)))
		if _, isUnit := timeUnits[word]; isUnit {
			args = append(args, m.time(word))
		}
	}
	return args
}

func (m *commandMaker) command() []string {
	key := func() string { return m.oneOf("r:a", "r:b", "r:ab", "r:[", "r:-", `r:\`, "r:^*") }
	value := m.oneOf("", "1", "-5", "007", "text", "9223372036854775807", "\x00\r\n\xff")
	switch m.IntN(12) {
	case 0, 1, 2:
		return append([]string{"SET", key(), value}, m.options("nx", "xx", "get", "get", "keepttl", "ex", "px", "exat", "pxat")...)
	case 3:
		verb := m.oneOf("expire", "pexpire", "expireat", "pexpireat")
		unit := map[string]string{"expire": "ex", "pexpire": "px", "expireat": "exat", "pexpireat": "pxat"}[verb]
		options := m.options("nx", "xx", "gt", "lt", "gt", "lt", "ge")
		return append([]string{verb, key(), m.time(unit)}, options[:len(options)*2/3]...)
	case 4:
		return append([]string{"GETEX", key()}, m.options("persist", "ex", "px", "exat", "pxat")...)
	case 5:
		return [][]string{{"SETEX", key(), m.time("ex"), value}, {"PSETEX", key(), m.time("px"), value}}[m.IntN(2)]
	case 6:
		return []string{m.oneOf("GETSET", "APPEND", "SETNX", "INCRBY", "DECRBY", "MSET", "GET"), key(), value}
	case 7:
		return []string{m.oneOf("MGET", "EXISTS", "DEL", "UNLINK"), key(), key()}
	case 8:
		return []string{m.oneOf("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"), key()}
	case 9:
		glob := "r:"
		for range 1 + m.IntN(5) {
			glob += m.oneOf("*", "*", "?", "[", "[", "]", "^", "-", `\`, "a", "b")
		}
		return []string{"KEYS", glob}
	}
	return []string{m.oneOf("GET", "GETDEL", "STRLEN", "TYPE", "PERSIST", "INCR", "DECR", "GETSET"), key()}
}

// wantTheRepliesOfRedis sends the same pipeline to c and to a real Redis, in both protocols.
func wantTheRepliesOfRedis(t *testing.T, c *client) {
	redis := startRedis(t)
	maker := &commandMaker{Rand: rand.New(rand.NewPCG(3, 4)), now: time.Now()}
	for _, protocol := range []string{"2", "3"} {
		commands := make([][]string, 3000)
		text := encode("HELLO", protocol)
		for i := range commands {
			commands[i] = maker.command()
			text += encode(commands[i]...)
		}
		for _, server := range []*client{c, redis} {
			server.sendRaw(text)
			server.reply()
		}
		for _, args := range commands {
			if got, want := c.reply(), redis.reply(); !agree(args[0], got, want) {
				t.Fatalf("in RESP%s, %q => %q, but Redis says %q", protocol, args, got, want)
			}
		}
	}
}

func agree(verb, ours, theirs string) bool {
	switch verb {
	case "KEYS": // Redis has no order.
		sorted := func(list string) string {
			return fmt.Sprint(slices.Sorted(strings.FieldsSeq(list[1 : len(list)-1])))
		}
		return sorted(ours) == sorted(theirs)
	case "GETEX": // Redis checks the time only if the key exists.
		return ours == theirs || ours == "-ERR" && (theirs == "nil" || theirs == "null")
	case "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME":
		a, _ := strconv.ParseInt(ours, 10, 64)
		b, _ := strconv.ParseInt(theirs, 10, 64)
		slack := int64(60)
		if verb[0] == 'P' {
			slack *= 1000
		}
		return ours == theirs || a > 0 && b > 0 && max(a-b, b-a) < slack
	}
	return ours == theirs
}

// Redis 7 has neither IFEQ nor DELIFEQ, and the times of the comparison never pass.
func wantConditionsAndExpiry(t *testing.T, c *client) {
	c.script(`
		SET lock me NX PX 100000 => OK
		SET lock you IFEQ you GET => 'me'
		SET lock me IFEQ me EX 500000 GET => 'me'
		SET lock me IFEQ => -ERR
		SET lock me NX IFEQ me => -ERR
		DELIFEQ lock you => 0
		DELIFEQ lock me => 1
		DELIFEQ lock me => 0
		SET lock v EX 9223372036854775807 => -ERR
		PEXPIRE lock 9223372036854775807 => -ERR
		SET lock v PXAT 9223372036854775807 => OK
		PERSIST lock => 1
		PEXPIRE lock 50 => 1`)
	c.eventually("GET lock", func(reply string) bool { return reply == "nil" })
	c.script("TTL lock => -2\nKEYS lock => []")

	long := strings.Repeat("v", 1<<20)
	c.sendRaw(encode("SET", "long", long) + encode("APPEND", "long", "v") + encode("GETDEL", "long"))
	c.expect("OK", "-ERR", "'"+long+"'")
}
