package valkey

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	drover "github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/bench/peak"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const (
	shapeCallers = 6
	shapeKeys    = 8192 // Of each caller.
)

// A shape is one kind of request. Each caller sends depth of them, and waits for all their answers.
type shape struct {
	name        string
	keys, depth int
	op          func(key []byte) drover.Op
	command     func(key []byte) []any
}

func shapes() []shape {
	noise := make([]byte, 1<<20)
	rand.Read(noise)
	small := noise[:100]
	put := func(name string, keys, depth int, value []byte) shape {
		return shape{name, keys, depth, func(k []byte) drover.Op { return drover.Put(k, value) }, func(k []byte) []any { return []any{"set", k, value} }}
	}
	get := func(name string, keys, depth int) shape {
		return shape{name, keys, depth, drover.Get, func(k []byte) []any { return []any{"get", k} }}
	}
	scan := func(name string, end func(k []byte) []byte) shape {
		return shape{name, shapeKeys, 32, func(k []byte) drover.Op { return drover.ScanPage(k, end(k), 10) }, func(k []byte) []any { return []any{"range", k, end(k), "limit", 10} }}
	}
	return []shape{
		put("put-100B", shapeKeys, 256, small), get("get-100B", shapeKeys, 256),
		put("put-one-key", 1, 256, small), get("get-one-key", 1, 256),
		scan("scan-10", func(k []byte) []byte { return []byte("z") }), scan("scan-10-apart", func(k []byte) []byte { return fmt.Appendf(nil, "%.2sz", k) }),
		{"compare-and-set", shapeKeys, 256, func(k []byte) drover.Op { return drover.CompareAndSet(k, small, small) }, func(k []byte) []any { return []any{"set", k, small, "ifeq", small} }},
		{"put-expiring", shapeKeys, 256, func(k []byte) drover.Op { return drover.Put(k, small).WithTTL(time.Second) }, func(k []byte) []any { return []any{"set", k, small, "ex", 1} }},
		put("load-1KB", 1<<30, 256, noise[:1000]),
		put("put-1MiB", 8, 1, noise), get("get-1MiB", 8, 1),
	}
}

// A door is a way into a store.
type door struct {
	send       func(caller int, s shape, keys [][]byte) error
	cpuSeconds func(context.Context) (float64, error)
}

// BenchmarkShapes times requests other than the main job's, in Drover and in durable Valkey. Each shape
// runs for 3 s whatever b.N is, and a read needs the write before it: use -benchtime 1x.
func BenchmarkShapes(b *testing.B) {
	for _, name := range []string{"go", "redis", "go-tls", "redis-tls", "valkey"} {
		b.Run(name, func(b *testing.B) {
			d := openDoor(b, name)
			for _, s := range shapes() {
				if name != "valkey" || !strings.HasPrefix(s.name, "scan") {
					b.Run(s.name, func(b *testing.B) { d.measure(b, s) })
				}
			}
		})
	}
}

func (d door) measure(b *testing.B, s shape) {
	var callers errgroup.Group
	var sent [shapeCallers]int
	before, err := d.cpuSeconds(b.Context())
	began := time.Now()
	for caller := range sent {
		callers.Go(func() (err error) {
			for n := &sent[caller]; err == nil && (time.Since(began) < 3*time.Second || *n < min(s.keys, shapeKeys)); {
				keys := make([][]byte, s.depth)
				for i := range keys {
					keys[i] = fmt.Appendf(nil, "%02d/%d/%d", (*n%s.keys+11*caller)%64, caller, *n%s.keys)
					*n++
				}
				err = d.send(caller, s, keys)
			}
			return err
		})
	}
	err = errors.Join(err, callers.Wait())
	took, all := time.Since(began), 0.0
	after, cpuErr := d.cpuSeconds(b.Context())
	must(b, errors.Join(err, cpuErr))
	for _, n := range sent {
		all += float64(n)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(all/took.Seconds(), "requests/s")
	b.ReportMetric((after-before)*1e6/all, "server-µs/request")
}

func must(b *testing.B, err error) {
	if err != nil {
		b.Fatalf("%.500v", err)
	}
}

func openDoor(b *testing.B, name string) door {
	if name == "valkey" {
		return openValkey(b)
	}
	c := localtest.Start(b, localcluster.Options{TLS: name == "go-tls" || name == "redis-tls", Flags: []string{"--memory", "2GiB"}})
	split := []string{"split"}
	for i := 1; i < 64; i++ {
		split = append(split, fmt.Sprintf("%02d", i))
	}
	for _, args := range [][]string{{"set", "split-by-load", "false"}, split, {"wait", "--even"}} {
		_, err := c.Run(b.Context(), args...)
		must(b, err)
	}
	d := door{cpuSeconds: func(context.Context) (sum float64, _ error) {
		for _, n := range c.Nodes() {
			process, err := procfs.NewProc(n.PID())
			must(b, err)
			stat, err := process.Stat()
			must(b, err)
			sum += stat.CPUTime()
		}
		return sum, nil
	}}
	if name == "go" || name == "go-tls" {
		d.send = throughGo(b, c)
	} else {
		d.send = throughRedis(b, c)
	}
	return d
}

func throughGo(b *testing.B, c *localcluster.Cluster) func(int, shape, [][]byte) error {
	db, err := drover.Dial(b.Context(), c.Addrs(), drover.WithCerts(c.AdminCerts()))
	must(b, err)
	b.Cleanup(func() { db.Close() })
	return func(_ int, s shape, keys [][]byte) error {
		done := make(chan error, len(keys))
		for _, key := range keys {
			db.Start(s.op(key), 0, func(_ drover.Result, err error) { done <- err })
		}
		return firstError(done)
	}
}

func firstError(done chan error) error {
	for range cap(done) {
		if err := <-done; err != nil {
			return err
		}
	}
	return nil
}

func throughRedis(b *testing.B, c *localcluster.Cluster) func(int, shape, [][]byte) error {
	var ports []*redis.Client
	for _, n := range c.Nodes() {
		port := redis.NewClient(&redis.Options{Addr: n.RESP, TLSConfig: c.Keys().Dialing(), MaxRetries: -1, ReadTimeout: time.Minute})
		b.Cleanup(func() { port.Close() })
		ports = append(ports, port)
	}
	return func(caller int, s shape, keys [][]byte) error {
		pipe := ports[caller%len(ports)].Pipeline()
		for _, key := range keys {
			pipe.Do(b.Context(), s.command(key)...)
		}
		_, err := pipe.Exec(b.Context())
		return err
	}
}

func openValkey(b *testing.B) door {
	c := &cluster{program: program(b), dir: b.TempDir()}
	b.Cleanup(c.close)
	var primaries []*server
	for range peak.Nodes {
		primary, err := c.startShard(b.Context(), shapeCallers)
		must(b, err)
		primaries = append(primaries, primary)
	}
	return door{cpuSeconds: c.cpuSeconds, send: func(caller int, s shape, keys [][]byte) error {
		var batch []call
		done := make(chan error, len(keys))
		for _, key := range keys {
			args := s.command(key)
			batch = append(batch, call{cmd: redis.NewCmd(b.Context(), args...), write: args[0] == "set", done: done})
		}
		send(b.Context(), primaries[caller%len(primaries)].Client, batch)
		return firstError(done)
	}}
}
