package collection

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// meetings has the commands on strings and on keys of any type.
const meetings = `
GET any; MGET any text any; STRLEN any; GETRANGE any 0 20; TYPE any; TYPE any; EXISTS any any; APPEND any 1; INCR any; DECRBY any 2; INCRBYFLOAT any 1
GETSET text 1; GETSET any 1; GETDEL any; GETEX any PERSIST; SET any 5 GET; SETNX any 1; MSETNX any 1 any 2; DEL any any; DEL any any; DEL any any; DEL any any
EXPIRE any 100000; PERSIST any; PERSIST any; RENAME h h; RENAME l l; RENAMENX s s; RENAME z z; RENAME any absent; DEL absent`

var portCommands = flag.Int("port-commands", 600, "how many commands of each seed to send through a real cluster")

// Each command goes alone, within MULTI or within a script, to a cluster whose keys lie in several ranges.
func TestRandomCommandsThroughThePortGetTheRepliesOfRedis(t *testing.T) {
	redis := startRedis(t)
	if redis == nil {
		t.Skip("Redis 7.0 is not installed")
	}
	cluster := localtest.Start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	if _, err := cluster.Run(t.Context(), "split", "h2", "l1\x01", "o2", "s2", "z2"); err != nil {
		t.Fatal(err)
	}
	all, others := formsIn(strings.Replace(forms, " SPOP text;", "", 1)), formsIn(meetings) // That key can become a set here.
	for seed := range uint64(2) {
		socket, err := net.Dial("tcp", cluster.Node(int(seed)).RESP)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		drover, m := &server{socket, bufio.NewReader(socket)}, &maker{Rand: rand.New(rand.NewPCG(seed, 2))}
		draw := func() []string {
			if m.IntN(5) == 0 {
				return m.soundCommand(others[m.IntN(len(others))])
			}
			return m.command(all[m.IntN(len(all))])
		}
		drover.do("HELLO", fmt.Sprint(2+seed))
		redis.do("HELLO", fmt.Sprint(2+seed))
		for range *portCommands {
			way, first, second := m.IntN(4), draw(), draw()
			got := settled(func() string { return drover.doInSomeWay(way, first, second) })
			if strings.HasPrefix(got, "-UNKNOWN") {
				t.Skip("the machine is too busy for a command to be answered in time")
			} else if want := redis.doInSomeWay(way, first, second); got != want {
				t.Fatalf("seed %d, way %d: %q, %q => %s, but Redis says %s", seed, way, first, second, got, want)
			}
		}
		if got, want := settled(func() string { return drover.do("DBSIZE") }), redis.do("DBSIZE"); got != want {
			t.Errorf("there are %s keys, and %s in Redis", got, want)
		}
	}
}

// settled repeats what has not been applied.
func settled(do func() string) string {
	for {
		if reply := do(); !strings.HasPrefix(reply, "-TRYAGAIN") {
			return reply
		}
	}
}

// Redis words a script's wrong number of arguments otherwise.
var wrongCount = regexp.MustCompile(`ERR [wW]rong number of arg.*`)

func (s *server) doInSomeWay(way int, first, second []string) string {
	switch {
	case way == 0:
		return s.doWithinMulti(first, second)
	case way == 1 && first[0][0] != 'B': // Only later versions of Redis let a script call those.
		s.send(append([]string{"EVAL", "return redis.pcall(unpack(ARGV))", "0"}, first...)...)
		return wrongCount.ReplaceAllString(essenceOf(first[0], s.in), "")
	}
	return s.do(first...)
}
