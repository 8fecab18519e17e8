package e2e

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

var (
	abuseFor    = flag.Duration("abuse", 0, "run every abuse for this long, at full size, each on a fresh cluster")
	memory      = flag.Int("memory", 512, "with -abuse, each node's --memory in MiB")
	dataMiB     = flag.Int("data", 150, "with -abuse, how many MiB of rows to write and read first")
	descriptors = flag.Int("descriptors", 4096, "with -abuse, each node's limit of file descriptors")
)

// Hostile clients must not take a node past its memory or its descriptors, nor keep
// valid clients from being served. The short form gives the nodes so few descriptors
// that a few hundred clients are too many.
func TestNoClientExhaustsANode(t *testing.T) {
	if *abuseFor > 0 {
		for _, a := range abuses {
			t.Run(a.name, func(t *testing.T) { besiege(t, *memory, *descriptors, *dataMiB<<10).suffer(t, a, *abuseFor) })
		}
		return
	}
	t.Parallel()
	s := besiege(t, 256, 512, 1<<10)
	for _, a := range abuses {
		a.clients = min(a.clients, 600)
		if a.short && !t.Failed() {
			t.Run(a.name, func(t *testing.T) { s.suffer(t, a, time.Second) })
		}
	}
}

// A besieged cluster has one range for hostile clients to read, and another for valid ones.
type besieged struct {
	mayFailNew bool // Of the probes, only those that are already connected must be served.

	secured
	memoryMiB int
	db        *client.Client
}

func besiege(t *testing.T, memoryMiB, descriptors, rows int) besieged {
	limited := filepath.Join(t.TempDir(), "drover")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptors, localtest.Binary(t))
	check(t, os.WriteFile(limited, []byte(script), 0o700))
	opts := localcluster.Options{Binary: limited, TLS: true, Flags: []string{"--memory", fmt.Sprintf("%dMiB", memoryMiB)}}
	s := besieged{secured: secured{cluster{localtest.Start(t, opts), t}, nil}, memoryMiB: memoryMiB}
	for _, role := range []string{"read-only", "read-write"} {
		s.run("certs", "client", role, "--role", role, "--ca", s.AuthorityDir())
	}
	s.run("set", "split-by-load", "false")
	s.run("split", "valid")

	var err error
	s.db, err = client.Dial(testContext(t), s.Addrs(), client.WithCerts(s.dir("read-write")))
	check(t, err)
	t.Cleanup(func() { s.db.Close() })
	group, ctx := errgroup.WithContext(testContext(t))
	group.SetLimit(256)
	for i := range rows + 4 {
		key, size := fmt.Sprint("large", i), 1<<20
		if i >= 4 {
			key, size = fmt.Sprintf("row%06d", i), 1000
		}
		group.Go(func() error {
			value := make([]byte, size)
			rand.Read(value)
			for {
				err := s.db.Put(ctx, []byte(key), value)
				if err == nil {
					_, _, err = s.db.Get(ctx, []byte(key)) // The caches fill, as on a node in use.
				}
				// On a busy machine 256 callers are an overload.
				if !errors.Is(err, client.ErrOverloaded) || !errors.Is(err, client.ErrNotApplied) || ctx.Err() != nil {
					return err
				}
			}
		})
	}
	check(t, group.Wait())
	s.wait("--even")
	return s
}

// suffer keeps up an abuse for the given time. In the short form, that time begins once
// all hostile clients have had a try, and each valid client must be served after it.
func (s besieged) suffer(t *testing.T, a abuse, length time.Duration) {
	s.t = t
	leader := s.leaderOf("row")
	ctx, stop := context.WithCancel(testContext(t))
	h := hostile{ctx: ctx, tls: s.as(t, "read-only"), target: s.ranges("--key", "row")[0].ID, leader: leader, follower: s.others(leader)[0]}
	h.tls.ServerName = "localhost"
	probes := s.probes(t, h.leader, h.follower)
	var running, tried sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, p := range probes {
		if s.mayFailNew {
			eventually(t, func() error { return p.try(ctx) })
		}
		running.Go(func() { p.repeat(ctx) })
	}
	tried.Add(a.clients)
	for range a.clients {
		running.Go(func() {
			h := h
			for h.connected = sync.OnceFunc(tried.Done); ctx.Err() == nil; {
				_ = a.do(&h) // The node is welcome to hang up.
				h.connected()
			}
			h.connected()
		})
	}
	if *abuseFor == 0 {
		tried.Wait()
	}
	time.Sleep(length)
	for _, p := range probes {
		if *abuseFor == 0 {
			p.awaitSuccess(ctx)
		}
	}
	locked := ctx.Err() != nil
	stop()
	running.Wait()

	for _, p := range probes {
		t.Logf("%s: %d served, %d failed, slowest %v", p.name, p.served, p.failed, p.slowest.Round(time.Millisecond))
		// A busy machine can make a request run out of time, so only the long form counts those.
		if (p.failed > 0 || p.served == 0) && (locked || *abuseFor > 0) && !(s.mayFailNew && strings.HasPrefix(p.name, "new ")) {
			t.Errorf("%s were not all served: %v", p.name, p.firstFailure)
		}
	}
	if locked {
		t.Error("valid clients were locked out")
	}
	s.checkNodes(t)
	for _, n := range s.Nodes() {
		eventually(t, func() error { return holdsNothing(t, n) })
	}
}

func holdsNothing(t *testing.T, n *localcluster.Node) error {
	resp, err := n.Get(testContext(t), "/metrics")
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	for _, name := range []string{"drover_client_buffer_bytes", "drover_client_expected_bytes"} {
		if !strings.Contains(string(text), "\n"+name+" 0\n") {
			return cmp.Or(err, fmt.Errorf("%v's %s is not zero, with no client left", n, name))
		}
	}
	return nil
}

func (s besieged) checkNodes(t *testing.T) {
	race := virtual.DetectsRaces()
	var peaks []int
	for _, n := range s.Nodes() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		if err != nil {
			t.Fatalf("%v has exited: %s", n, n.LastWords())
		}
		var peakKiB int
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		_, err = fmt.Sscan(rest, &peakKiB)
		check(t, err)
		peaks = append(peaks, peakKiB>>10)
		if log, _ := os.ReadFile(n.LogFile); strings.Contains(string(log), "too many open files") {
			t.Errorf("%v ran out of descriptors", n)
		}
	}
	t.Logf("peak resident memory: %v MiB", peaks)
	if limit := s.memoryMiB * 5 / 4; slices.Max(peaks) > limit && !race { // The detector multiplies memory.
		t.Errorf("a node passed %d MiB", limit)
	}
}

// A probe is a valid client that sends small requests, one after another.
type probe struct {
	name    string
	try     func(context.Context) error
	success chan struct{}

	served, failed int
	slowest        time.Duration
	firstFailure   error
}

func (p *probe) repeat(ctx context.Context) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		err := p.try(ctx)
		p.slowest = max(p.slowest, time.Since(began))
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			p.failed, p.firstFailure = p.failed+1, cmp.Or(p.firstFailure, err)
			continue
		}
		p.served++
		select {
		case p.success <- struct{}{}:
		default:
		}
	}
}

func (p *probe) awaitSuccess(ctx context.Context) {
	select {
	case <-p.success:
	case <-ctx.Done():
	}
}

// probes returns a client for each port of the nodes. Most connect anew for each request.
func (s besieged) probes(t *testing.T, nodes ...*localcluster.Node) (probes []*probe) {
	add := func(name string, try func(context.Context) error) {
		probes = append(probes, &probe{name: name, try: try, success: make(chan struct{})})
	}
	add("writes to another range", func(ctx context.Context) error { return s.db.Put(ctx, []byte("valid"), nil) })
	secure := s.as(t, "read-write")
	dialRedis := func(n *localcluster.Node) *redis.Client {
		return redis.NewClient(&redis.Options{
			Addr: n.RESP, TLSConfig: secure,
			MaxRetries: -1, DialerRetries: 1, ReadTimeout: 10 * time.Second, DialTimeout: 10 * time.Second,
		})
	}
	askRedis := func(ctx context.Context, db *redis.Client) error {
		return cmp.Or(db.Set(ctx, "valid", "", 0).Err(), db.Get(ctx, "row000004").Err(), db.Do(ctx, "RANGE", "row", "row~", "LIMIT", 2).Err())
	}
	kept := []*redis.Client{dialRedis(nodes[0]), dialRedis(nodes[1])}
	t.Cleanup(func() { kept[0].Close(); kept[1].Close() })
	add("kept Redis connections", func(ctx context.Context) error { return cmp.Or(askRedis(ctx, kept[0]), askRedis(ctx, kept[1])) })
	onEach := func(name string, try func(context.Context, *localcluster.Node) error) {
		add(name, func(ctx context.Context) error { return cmp.Or(try(ctx, nodes[0]), try(ctx, nodes[1])) })
	}
	onEach("new Redis connections", func(ctx context.Context, n *localcluster.Node) error {
		db := dialRedis(n)
		defer db.Close()
		return askRedis(ctx, db)
	})
	onEach("new native connections", func(ctx context.Context, n *localcluster.Node) error {
		db, err := client.Dial(ctx, []string{n.Listen}, client.WithCerts(s.dir("read-write")))
		if err != nil {
			return err
		}
		defer db.Close()
		_, _, err = db.Get(ctx, []byte("row000004"))
		return err
	})
	onEach("new HTTP connections", func(ctx context.Context, n *localcluster.Node) error {
		resp, err := n.Get(ctx, "/api/status")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	})
	return probes
}
