package collection

import (
	"bufio"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// forms has the ways in which each command is drawn. A word in lower case stands for one of those in words,
// one that ends in ? may be left out, and one with * comes up to five times. A + joins words that come together.
const forms = `
HSET h member+value member+value*; HSET h member+value*; HMSET h member+value*; HSETNX h member value; HINCRBY h member integer; HINCRBYFLOAT h member float
HDEL h member member?; HGET h member; HMGET h member*; HEXISTS h member; HSTRLEN h member; HLEN h; HKEYS h; HVALS h; HGETALL h
HRANDFIELD h; HRANDFIELD h count WITHVALUES?; HSCAN h 0 COUNT+all MATCH+glob?
SADD s member*; SADD s member* member*; SADD s member* member*; SREM s member*; SPOP s none; SPOP text; SMOVE s s member; SCARD s; SISMEMBER s member; SMISMEMBER s member*
SRANDMEMBER s count?; SSCAN s 0 COUNT+all MATCH+glob?; SMEMBERS s; SINTER s s?; SUNION s*; SDIFF s s? s?
SINTERSTORE out s s?; SUNIONSTORE out s*; SDIFFSTORE out s s?; SINTERCARD 2 s s LIMIT+count?
ZADD z score+member*; ZADD z score+member* score+member*; ZADD z flag? flag? flag? score+member score+member?; ZINCRBY z score member; ZREM z member*
ZPOPMIN z count?; ZPOPMAX z count?; ZMPOP 2 z z extreme COUNT+count?; ZCARD z; ZSCORE z member; ZMSCORE z member*; ZRANK z member; ZREVRANK z member
ZRANDMEMBER z; ZRANDMEMBER z count WITHSCORES?; ZSCAN z 0 COUNT+all MATCH+glob?
ZRANGE z index index REV? WITHSCORES?; ZRANGE z bound bound BYSCORE REV? LIMIT+count+count? WITHSCORES?; ZRANGE z 0 -1 WITHSCORES LIMIT+1+index?
ZRANGESTORE out z index index REV?; ZRANGESTORE out z bound bound BYSCORE REV? LIMIT+count+count?; ZREVRANGE z index index WITHSCORES?
ZRANGEBYSCORE z bound bound WITHSCORES? LIMIT+count+count?; ZREVRANGEBYSCORE z bound bound WITHSCORES? LIMIT+count+count?
ZCOUNT z bound bound; ZREMRANGEBYRANK z count count; ZREMRANGEBYSCORE z bound score
ZUNION 2 z zs WEIGHTS+score+score? AGGREGATE+how? WITHSCORES?; ZINTER 3 z zs z WEIGHTS+score+score+score? AGGREGATE+how? WITHSCORES?; ZDIFF 2 zs zs WITHSCORES?
ZUNIONSTORE out 2 zs zs WEIGHTS+score+score?; ZINTERSTORE out 2 zs zs AGGREGATE+how?; ZDIFFSTORE out 2 zs zs; ZINTERCARD 2 zs zs LIMIT+count?
ZADD lex 7+member* 7+member*; ZRANGE lex name name BYLEX REV? LIMIT+count+count? WITHSCORES?; ZRANGEBYLEX lex name name LIMIT+count+count?
ZREVRANGEBYLEX lex name name LIMIT+count+count?; ZLEXCOUNT lex name name; ZREMRANGEBYLEX lex name name
LPUSH l value* value*; RPUSH l value* value*; LPUSHX l value*; RPUSHX l value*; LPOP l count?; RPOP l count?; LMPOP 2 l l side COUNT+count?; LMOVE l l side side; RPOPLPUSH l l
LSET l index value; LINSERT l where value value; LREM l count value; LTRIM l count index; LLEN l; LINDEX l index; LRANGE l index index; LPOS l value RANK+count? COUNT+count? MAXLEN+index?
BLPOP l l? wait; BRPOP l wait; BLMPOP wait 2 l l side COUNT+count?; BLMOVE l l side side wait; BRPOPLPUSH l l wait; BZPOPMIN z z? wait; BZPOPMAX z wait; BZMPOP wait 2 z z extreme COUNT+count?
XADD x next value+value*; XADD x next value+value; XADD x NOMKSTREAM? MAXLEN+index? MINID+=+id? next value+value; XADD x id value value; XTRIM x MAXLEN =? index LIMIT+none?; XTRIM x MINID id
XDEL x id*; XLEN x; XRANGE x edge edge COUNT+count?; XREVRANGE x edge edge COUNT+count?; XREAD COUNT+count? STREAMS x x id after`

func formsIn(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ';' || r == '\n' })
}

var words = map[string]string{
	"h": "h1 h2", "s": "s1 s2 s3 o1", "z": "z1 z2 o2", "zs": "z1 z2 s1 o1 o2", "l": "l1 l2", "x": "x1 x2", "out": "o1 o2", "lex": "lex", "any": "h1 s1 z1 l1 x1 text absent",
	"integer": "1 -1 5 0 9223372036854775807 -9223372036854775808", "float": "1 0.5 -2.25 1e3 0.1 inf",
	"count": "0 1 1 2 3 5 -1 -2 -4", "index": "0 0 1 2 5 11 30 100 -1 -1 -2 -7 -30 -100 9223372036854775807", "none": "0 -1", "all": "1000",
	"score": "0 1 1 2 3 -1 -2.5 0.1 1e17 1e-5 123456789012 inf -inf +inf 0x10 .5", "bound": "-inf +inf -inf +inf (-inf (inf 0 (0 1 (1 2 (3 0.1 -2.5 1e999 (",
	"name": "- + - + [ ( [m1 (m1 [m2 (m3 [m35 (m9", "flag": "NX XX GT LT CH INCR ch", "extreme": "MIN max", "side": "LEFT right", "where": "BEFORE after", "how": "SUM min MAX",
	"wait": "0 1 0.5 0 1 0.5 1e3 -1", "glob": "* m1* *3 m?", "after": "$ 0 0-1",
	"junk": "x 1.5 007 +1 - + nan 1e999 1e-999 1_0 99999999999999999999 0 -1 2 COUNT LIMIT WITHSCORES REV BYSCORE 0-0 (0-0 1-2-3",
}

type maker struct {
	*rand.Rand
	clock int
}

func (m *maker) word(name string) string {
	switch name {
	case "member":
		return []string{"", strings.Repeat("long", 30), "\x00\xff", fmt.Sprint("m", m.IntN(40))}[min(m.IntN(30), 3)]
	case "value":
		return []string{"", strings.Repeat("long", 30), "text", "1.5", "9223372036854775806", fmt.Sprint(m.IntN(8))}[min(m.IntN(12), 5)]
	case "next":
		m.clock += m.IntN(2)
		return fmt.Sprint(m.clock, []string{"-*", "-*", "", "-3"}[m.IntN(4)])
	case "id":
		return fmt.Sprint(max(m.clock-m.IntN(30), 0), []string{"", "-0", "-1", "-3"}[m.IntN(4)])
	case "edge":
		return []string{"-", "+", m.word("id"), "(" + m.word("id")}[m.IntN(4)]
	case "h", "s", "z", "zs", "l", "x":
		if m.IntN(15) == 0 {
			name = "any"
		}
	}
	if choices := strings.Fields(words[name]); len(choices) > 0 {
		return choices[m.IntN(len(choices))]
	}
	return name
}

func (m *maker) soundCommand(form string) (args []string) {
	for _, part := range strings.Fields(form) {
		times := 1
		if strings.HasSuffix(part, "?") {
			times = m.IntN(2)
		} else if strings.HasSuffix(part, "*") {
			times = 1 + m.IntN(5)
		}
		for range times {
			for name := range strings.SplitSeq(strings.TrimRight(part, "?*"), "+") {
				args = append(args, m.word(name))
			}
		}
	}
	return args
}

func (m *maker) command(form string) []string {
	args := m.soundCommand(form)
	// A mistake could have these pop at random, leave a scan unfinished, or mix the scores of lex, where replies may differ.
	if m.IntN(8) > 0 || args[0] == "SPOP" || strings.HasSuffix(args[0], "SCAN") || args[0] == "ZADD" && args[1] == "lex" {
		return args
	} else if i := 1 + m.IntN(len(args)); i == 1 || m.IntN(3) == 0 {
		return args[:max(i-1, 1)]
	} else if i < len(args) {
		args[i] = m.word("junk")
	} else {
		args = append(args, m.word("junk"))
	}
	return args
}

// readReply returns a reply as text, and its items.
func readReply(in *bufio.Reader) (first string, items []string) {
	line, err := in.ReadString('\n')
	if err != nil {
		panic(err)
	}
	first = strings.TrimSpace(line)
	n, _ := strconv.Atoi(first[1:])
	switch {
	case first[0] == '$' && n >= 0:
		data := make([]byte, n+2)
		io.ReadFull(in, data)
		return strconv.Quote(string(data[:n])), nil
	case strings.Contains("*~%", first[:1]):
		for range n << countOf(first[0] == '%') {
			items = append(items, joined(readReply(in)))
		}
	}
	return first, items
}

func joined(first string, items []string) string {
	if len(items) == 0 {
		return first
	}
	return first + "[" + strings.Join(items, " ") + "]"
}

// essenceOf reads a reply, without what Redis leaves open: some orders, what is drawn, and the sign of zero.
func essenceOf(name string, in *bufio.Reader) string {
	if strings.HasSuffix(name, "SCAN") {
		if kind, _ := in.Peek(1); kind[0] == '*' {
			in.ReadString('\n')
			return joined(readReply(in)) + essenceOf(name[:1]+" page", in)
		}
	}
	first, items := readReply(in)
	switch name {
	case "HRANDFIELD", "SRANDMEMBER", "ZRANDMEMBER":
		if first[0] == '"' {
			return "one"
		}
		return first
	case "Z page": // Redis writes a large score in two ways, by the size of the set.
		for i := 1; i < len(items); i += 2 {
			score, _ := strconv.ParseFloat(strings.Trim(items[i], `"`), 64)
			items[i] = fmt.Sprint(score + 0)
		}
		fallthrough
	case "HGETALL", "H page":
		for i := range len(items) / 2 {
			items[i] = items[2*i] + ":" + items[2*i+1]
		}
		items = items[:len(items)/2]
		fallthrough
	case "S page", "HKEYS", "HVALS", "SMEMBERS", "SINTER", "SUNION", "SDIFF":
		slices.Sort(items)
	}
	return strings.NewReplacer(`"-0"`, `"0"`, ",-0]", ",0]", ",-0 ", ",0 ").Replace(joined(first, items) + " ")
}

// A server is a connection to Redis or to Drover.
type server struct {
	net.Conn
	in *bufio.Reader
}

func (s *server) send(args ...string) {
	var words Array
	for _, arg := range args {
		words = append(words, []byte(arg))
	}
	s.Write(AppendReply(nil, words, false))
}

// do puts a command that could block within MULTI.
func (s *server) do(args ...string) string {
	if args[0][0] == 'B' {
		return s.doWithinMulti(args)
	}
	s.send(args...)
	return essenceOf(args[0], s.in)
}

func (s *server) doWithinMulti(commands ...[]string) (replies string) {
	s.do("MULTI")
	for _, args := range commands {
		s.send(args...)
		if queued := essenceOf(args[0], s.in); queued[0] == '-' {
			s.do("DISCARD")
			return queued
		}
	}
	s.send("EXEC")
	if line, _ := s.in.ReadString('\n'); line[0] != '*' {
		return line
	}
	for _, args := range commands {
		replies += essenceOf(args[0], s.in)
	}
	return replies
}

// startRedis returns nil if there is no Redis 7.0. Later ones write scores and some errors otherwise.
func startRedis(t *testing.T) *server {
	if version, _ := exec.Command("redis-server", "--version").Output(); !strings.Contains(string(version), "v=7.0.") {
		return nil
	}
	dir, err := os.MkdirTemp("", "") // With the test's name in it, the path would be too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	process := exec.Command("redis-server", "--port", "0", "--unixsocket", "s", "--save", "", "--dir", dir)
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		process.Process.Kill()
		process.Wait()
	})
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if socket, err := net.Dial("unix", filepath.Join(dir, "s")); err == nil {
			t.Cleanup(func() { socket.Close() })
			return &server{socket, bufio.NewReader(socket)}
		} else if time.Now().After(giveUp) {
			t.Fatal(err)
		}
	}
}

// repliesOfRedis sums up what Redis 7.0.15 answered, for machines that lack it. Change it only where the test compares with one.
const repliesOfRedis = "36f79fd8689c5db0"

func TestRandomCommandsGetTheRepliesOfRedis(t *testing.T) {
	redis, digest, differences := startRedis(t), sha256.New(), 0
	all, succeeded := formsIn(forms), map[string]int{}
	for seed := range uint64(*seeds) {
		m, d, resp3 := &maker{Rand: rand.New(rand.NewPCG(seed, 1))}, newDatabase(t, []int{64, 64, 0}[seed%3]), seed%2 == 1
		d.Values["text"] = []byte("text")
		if redis != nil {
			redis.do("HELLO", fmt.Sprint(2+seed%2))
			redis.do("FLUSHALL")
			redis.do("SET", "text", "text")
		}
		for range 10_000 {
			args := m.command(all[m.IntN(len(all))])
			got := essenceOf(args[0], bufio.NewReader(strings.NewReader(string(AppendReply(nil, d.do(args...), resp3)))))
			fmt.Fprintln(digest, got)
			succeeded[strings.ToLower(args[0])] += countOf(got[0] != '-')
			if redis == nil {
				continue
			} else if want := redis.do(args...); got != want {
				t.Errorf("seed %d: %q => %s, but Redis says %s", seed, args, got, want)
				differences++
			}
			if differences > 12 {
				t.FailNow()
			}
		}
	}
	for _, cmd := range Commands() {
		if succeeded[cmd.Name] < 50 && cmd.Name != "xinfo" { // That leaves out the fields that describe how Redis stores a stream.
			t.Errorf("%s succeeded only %d times", cmd.Name, succeeded[cmd.Name])
		}
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != repliesOfRedis && *seeds == usualSeeds {
		t.Errorf("the replies sum up to %s", got)
	}
}

const usualSeeds = 6

var seeds = flag.Int("seeds", usualSeeds, "how many runs of 10,000 commands to compare with Redis")
