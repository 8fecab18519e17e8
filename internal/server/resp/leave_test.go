package resp

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/net/quota"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// reasonsToLeave has each that a node has to close a sound connection, which must be its only one.
var reasonsToLeave = map[string]func(*frontend){
	"shutdown": func(d *frontend) { d.beginStop() },
	"eviction": func(d *frontend) { d.dial().script("PING => PONG") },
}

func forOneClient(d *frontend) {
	d.Quota = quota.NewPool(quota.Limits{Connections: 2, Clients: 1, Bytes: 64 << 20})
}

// whenAskedToLeave runs a test for each of those.
func whenAskedToLeave(t *testing.T, test func(t *testing.T, c *client, ask func())) {
	for name, ask := range reasonsToLeave {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				d := open(t, forOneClient)
				test(t, d.dial(), func() { ask(d); time.Sleep(moment) })
			})
		})
	}
}

func TestAConnectionThatMustLeaveFinishesItsWatchedTransaction(t *testing.T) {
	whenAskedToLeave(t, func(t *testing.T, c *client, ask func()) {
		c.script("WATCH a => OK")
		ask()
		c.script("GET a => nil")
		time.Sleep(2 * time.Second)
		c.script("MULTI => OK\nSET a 1 => QUEUED\nEXEC => [OK]")
		began := time.Now()
		c.expect("closed")
		if took := time.Since(began); took > moment {
			t.Errorf("it was kept for %v after its EXEC", took)
		}
	})
}

// On a new connection its commands would be carried out one by one.
func TestAConnectionThatMustLeaveFinishesItsMulti(t *testing.T) {
	whenAskedToLeave(t, func(t *testing.T, c *client, ask func()) {
		c.script("MULTI => OK")
		ask()
		c.script("SET a 1 => QUEUED")
		c.script("EXEC => [OK]")
		c.expect("closed")
	})
}

func TestAConnectionThatMustLeaveBeginsNoFurtherWatch(t *testing.T) {
	for exec, want := range map[string]string{"GET a => QUEUED\nEXEC => [nil]": "closed", "SET a 1 => QUEUED\nEXEC => [OK]": "-TRYAGAIN"} {
		whenAskedToLeave(t, func(t *testing.T, c *client, ask func()) {
			c.script("WATCH a => OK")
			ask()
			c.script("MULTI => OK\n" + exec + "\nWATCH a => " + want)
		})
	}
}

// A library sends all of a pipeline again if a reply is missing, so each must be answered to its end, or else have changed nothing.
func TestAConnectionThatMustLeaveCutsNoPipeline(t *testing.T) {
	pipelines := map[string][]string{
		"long":        slices.Repeat([]string{encode("INCR", "n")}, 20_000),
		"aligned":     slices.Repeat([]string{"INCR n         \n"}, 20_000), // Each read ends between two commands.
		"slow":        slices.Repeat([]string{encode("GETSET", "n", "1")}, 20_000),
		"reads":       append([]string{encode("INCR", "n")}, slices.Repeat([]string{encode("RANGE", "a", "b")}, 5000)...),
		"transaction": slices.Repeat([]string{encode("MULTI"), encode("incr", "n"), encode("exec")}, 2000),
		"blocked":     {encode("INCR", "n"), encode("BLPOP", "q", "0"), encode("INCR", "n")},
	}
	for reason, ask := range reasonsToLeave {
		for name, pipeline := range pipelines {
			t.Run(reason+"/"+name, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					d := open(t, func(d *frontend) {
						forOneClient(d)
						d.Backend = slow{d.fake, moment}
					})
					c := d.dial()
					go io.WriteString(c.Conn, strings.Join(pipeline, ""))
					time.Sleep(3 * moment / 2)
					ask(d)
					for i := range pipeline {
						if reply := c.reply(); reply == "closed" || reply[0] == '-' && reply != "-TRYAGAIN" {
							t.Fatalf("reply %d is %s", i, reply)
						}
					}
					began := time.Now()
					c.expect("closed")
					if took := time.Since(began); took > moment {
						t.Errorf("it was kept for %v after its batch", took)
					}
				})
			})
		}
	}
}

func TestAStopServesTheRestOfAPipelineAndOfASlowTransaction(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) {
			d.Backend, d.StopBy = slow{d.fake, moment}, func() time.Time { return time.Now().Add(8 * time.Second) }
		})
		const count = 20_000
		c, watcher := d.dial(), d.dial()
		watcher.script("WATCH a => OK")
		go io.WriteString(c.Conn, strings.Repeat(encode("SET", "n", "1"), count))
		time.Sleep(3 * moment / 2)
		d.beginStop()
		c.expect(append(slices.Repeat([]string{"OK"}, count), "closed")...)
		time.Sleep(4 * time.Second)
		watcher.script("MULTI => OK\nSET a 1 => QUEUED\nEXEC => [OK]")
	})
}

// A slow Backend takes so long over each request.
type slow struct {
	*fake
	takes time.Duration
}

func (b slow) StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	time.AfterFunc(b.takes, func() { b.fake.StartFor(party, req, timeout, done) })
}

func (b slow) Push(cmd *router.Command, now clock.Time) {
	time.AfterFunc(b.takes, func() { b.fake.Push(cmd, now) })
}

func TestAWatchThatIsNeverEndedKeepsItsConnectionOnlyBriefly(t *testing.T) {
	whenAskedToLeave(t, func(t *testing.T, c *client, ask func()) {
		c.script("WATCH a => OK")
		began := time.Now()
		ask()
		c.expect("closed")
		if took := time.Since(began); took < 2500*time.Millisecond || took > 2500*time.Millisecond+moment {
			t.Errorf("it was closed after %v", took)
		}
	})
}

func TestAnIdleConnectionIsEvictedBeforeOneThatWatches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) { d.Quota = quota.NewPool(quota.Limits{Connections: 3, Clients: 2, Bytes: 64 << 20}) })
		watcher := d.dial()
		watcher.script("WATCH a => OK")
		for range 5 {
			d.dial().script("PING => PONG")
			time.Sleep(time.Second)
		}
		watcher.script("MULTI => OK\nSET a 1 => QUEUED\nEXEC => [OK]\nPING => PONG")
	})
}

func TestTheIdleLimitDropsNoWatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		c := d.dial()
		c.script("WATCH a => OK")
		time.Sleep(2 * d.idle)
		c.SetDeadline(time.Time{})
		c.script("MULTI => OK\nSET a 1 => QUEUED\nEXEC => [OK]")
		time.Sleep(2 * d.idle)
		c.expect("closed")
	})
}

// watchLoops is a program of ioredis with its default options. It counts a key, on two connections for each port, until its input ends, and prints how many
// of its transactions were confirmed, beside the key. Its load balancer takes a new connection to the next node.
const watchLoops = `
const { Redis } = require("ioredis"), net = require("net"), ports = process.argv.slice(1)
let turn = 0, running = true, confirmed = 0
const balancer = net.createServer(near => {
  const far = net.connect(ports[turn++ % ports.length], "127.0.0.1")
  near.on("error", () => far.destroy()).pipe(far).on("error", () => near.destroy()).pipe(near)
}).listen(0, "127.0.0.1", async () => {
  const connect = () => new Redis(balancer.address().port, "127.0.0.1").on("error", () => {})
  await Promise.all([...ports, ...ports].map(async () => {
    for (const c = connect(); running; ) {
      try {
        await c.watch("count")
        const count = Number(await c.get("count"))
        await new Promise(done => setTimeout(done, 200))
        if (await c.multi().set("count", count + 1).exec() && ++confirmed == 1) console.log("counting")
      } catch { await c.unwatch().catch(() => {}) }
    }
  }))
  console.log(confirmed, Number(await connect().get("count")))
  process.exit()
})
process.stdin.resume().on("end", () => running = false)`

func TestWatchLoopsOfIoredisLoseNoCountInARollingRestart(t *testing.T) {
	const libraries = "../../../tools/clients/node"
	if _, err := os.Stat(libraries + "/node_modules/ioredis"); err != nil {
		t.Skip("it needs what tools/clients/install.sh installs")
	}
	cluster := localtest.Start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	program := exec.CommandContext(t.Context(), "node_modules/.bin/node", "-e", watchLoops)
	program.Dir, program.Stderr = libraries, os.Stderr
	for _, n := range cluster.Nodes() {
		_, port, _ := net.SplitHostPort(n.RESP)
		program.Args = append(program.Args, port)
	}
	in, _ := program.StdinPipe()
	out, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	defer program.Wait()
	defer in.Close()
	if _, err := fmt.Fscanln(out, new(string)); err != nil {
		t.Fatal(err)
	}
	for _, n := range cluster.Nodes() {
		if err := errors.Join(n.Restart(t.Context()), cluster.Wait(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	in.Close()
	var confirmed, count int
	if _, err := fmt.Fscanln(out, &confirmed, &count); err != nil || count < confirmed {
		t.Errorf("%d transactions were confirmed, and the count is %d: %v", confirmed, count, err)
	}
}
