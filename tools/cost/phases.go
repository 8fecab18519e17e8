package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

const (
	rangeCount, keysPerRange = 600, 10
	valueBytes               = 1000
	rounds                   = 5

	// settle lets the timers that the last phase has started run out.
	settle = 2 * time.Second
)

// A phase sends bursts, and waits for all of one before it sends the next. Its counts are for one request of a burst.
type phase struct {
	name         string
	size, bursts int
	ranges       int // That the keys are drawn from. Lone requests have one, since what a range does after its last is up to timers.
	writes       bool
	leeway       float64 // How many times the usual margins it has.
	burst        func(l *load, ctx context.Context, keys []int) error
	prepare      func(l *load, ctx context.Context) error // May be nil.
}

var phases = []phase{
	{name: "get-1", size: 1, bursts: 1000, ranges: 1, leeway: 2, burst: (*load).get},
	{name: "get-96", size: 96, bursts: 100, ranges: rangeCount, leeway: 1, burst: (*load).get},
	{name: "redis-get-96", size: 96, bursts: 100, ranges: rangeCount, leeway: 1, burst: (*load).redisGet},
	{name: "put-1", size: 1, bursts: 500, ranges: 1, writes: true, leeway: 5, burst: (*load).put},
	{name: "put-96", size: 96, bursts: 40, ranges: rangeCount, writes: true, leeway: 1, burst: (*load).put},
	{name: "redis-set-96", size: 96, bursts: 40, ranges: rangeCount, writes: true, leeway: 1, burst: (*load).redisSet},
	{name: "move", size: 40, bursts: 1, ranges: 1, writes: true, leeway: 3, burst: (*load).move, prepare: (*load).addNode},
}

// A load is a cluster, and the clients that the phases use.
type load struct {
	cluster *localcluster.Cluster
	admin   *api.Client
	db      *client.Client
	redis   *redis.Client
	value   []byte
	pick    *rand.Rand
	unmoved []api.Range
}

// An outcome is all that a run has counted.
type outcome struct {
	rounds   map[string][]reading // Of each phase, and for one request.
	resting  reading              // Of the cluster with no load.
	inMemory bool                 // The nodes' data was.
}

func measure(ctx context.Context, program string, nodeFlags []string) (*outcome, error) {
	got, where := &outcome{rounds: map[string][]reading{}, inMemory: !*onDisk && roomInMemory()}, ""
	if got.inMemory {
		where = memory
	}
	dir, err := os.MkdirTemp(where, "drover-cost-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	m := &meter{source: source{}, dir: filepath.Join(dir, "counters")}
	if err := os.Mkdir(m.dir, 0o755); err != nil {
		return nil, err
	}
	m.cluster, err = localcluster.Start(ctx, localcluster.Options{
		Binary: program, Dir: dir, Flags: append([]string{"--memory", "1GiB"}, nodeFlags...),
		Prepare: func(n *localcluster.Node) error { n.Env = append(n.Env, "GOCOVERDIR="+m.dir); return nil },
	})
	if err != nil {
		return nil, err
	}
	defer m.cluster.Close()
	l := &load{cluster: m.cluster, admin: m.cluster.Admin(), value: make([]byte, valueBytes)}
	defer l.admin.Close()
	l.db, err = client.Dial(ctx, m.cluster.Addrs())
	if err != nil {
		return nil, err
	}
	defer l.db.Close()
	l.redis = redis.NewClient(&redis.Options{Addr: m.cluster.Node(0).RESP, PoolSize: 1, ReadTimeout: patience})
	defer l.redis.Close()
	if err := l.fill(ctx); err != nil {
		return nil, err
	}
	time.Sleep(settle)
	got.resting, err = m.count(ctx, func() error { time.Sleep(settle); return nil })
	if err != nil {
		return nil, err
	}
	if _, err := m.addProfile(ctx, got.resting); err != nil {
		return nil, err
	}
	for _, p := range phases {
		got.rounds[p.name], err = l.run(ctx, p, m)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return got, nil
}

const memory = "/dev/shm"

func roomInMemory() bool {
	var fs syscall.Statfs_t
	return syscall.Statfs(memory, &fs) == nil && fs.Bavail*uint64(fs.Bsize) > 4<<30 && fs.Bavail > fs.Blocks/2
}

func key(i int) []byte { return fmt.Appendf(nil, "k%04d/%d", i/keysPerRange, i%keysPerRange) }

// fill makes the ranges, has the planner leave them alone, and brings every value into memory.
func (l *load) fill(ctx context.Context) error {
	split := []string{"split"}
	for i := 1; i < rangeCount; i++ {
		split = append(split, string(key(i*keysPerRange)))
	}
	for _, args := range [][]string{
		{"wait", "--timeout", patience.String()}, {"set", "split-by-load", "false"}, {"set", "merge", "false"}, {"set", "scrub-rate", "off"},
		split, {"wait", "--even", "--timeout", patience.String()}, {"moves", "pause"},
	} {
		if _, err := l.cluster.Run(ctx, args...); err != nil {
			return err
		}
	}
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(l.value) // It cannot fail.
	l.pick = rand.New(random)
	all := l.pick.Perm(rangeCount * keysPerRange)
	for _, burst := range []func(context.Context, []int) error{l.put, l.get, l.redisGet} {
		for keys := range slices.Chunk(all, 100) {
			if err := burst(ctx, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// run returns a phase's counts in each round. A first round only warms up.
func (l *load) run(ctx context.Context, p phase, m *meter) (got []reading, err error) {
	if p.prepare != nil {
		if err := p.prepare(l, ctx); err != nil {
			return nil, err
		}
	}
	time.Sleep(settle)
	var readings []reading
	for range 1 + rounds {
		r, err := m.count(ctx, func() error { return l.round(ctx, p) })
		if err != nil {
			return nil, err
		}
		readings = append(readings, r)
	}
	requests := float64(p.size * p.bursts)
	for _, r := range readings[1:] {
		files, err := m.addProfile(ctx, r)
		if err != nil {
			return nil, err
		}
		for name := range r.counts {
			r.counts[name] /= requests
		}
		if *verbose {
			fmt.Printf("%s: %v in %.2f s\n", p.name, r.counts, r.seconds)
			if len(got) == rounds-1 {
				printBusiest(files, requests)
			}
		}
		r.seconds /= requests
		got = append(got, r)
	}
	return got, nil
}

func (l *load) round(ctx context.Context, p phase) error {
	keys := make([]int, p.size)
	for range p.bursts {
		for i := range keys {
			keys[i] = l.pick.IntN(p.ranges * keysPerRange)
		}
		if err := p.burst(l, ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) get(_ context.Context, keys []int) error {
	return l.send(keys, client.Get, l.value)
}

func (l *load) put(_ context.Context, keys []int) error {
	return l.send(keys, func(key []byte) client.Op { return client.Put(key, l.value) }, nil)
}

func (l *load) send(keys []int, op func(key []byte) client.Op, want []byte) (err error) {
	ended := make(chan error, len(keys))
	for _, i := range keys {
		l.db.Start(op(key(i)), time.Minute, func(r client.Result, err error) {
			if err == nil && !bytes.Equal(r.Value, want) {
				err = fmt.Errorf("%s has a wrong value", key(i))
			}
			ended <- err
		})
	}
	for range keys {
		err = errors.Join(err, <-ended)
	}
	return err
}

func (l *load) redisGet(ctx context.Context, keys []int) error {
	replies, err := l.redis.Pipelined(ctx, func(p redis.Pipeliner) error {
		for _, i := range keys {
			p.Get(ctx, string(key(i)))
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(replies, func(r redis.Cmder) bool { return r.(*redis.StringCmd).Val() != string(l.value) }) {
		return errors.New("a key has a wrong value")
	}
	return err
}

func (l *load) redisSet(ctx context.Context, keys []int) error {
	_, err := l.redis.Pipelined(ctx, func(p redis.Pipeliner) error {
		for _, i := range keys {
			p.Set(ctx, string(key(i)), l.value, 0)
		}
		return nil
	})
	return err
}

func (l *load) addNode(ctx context.Context) (err error) {
	if _, err := l.cluster.Add(ctx, 1); err != nil {
		return err
	}
	if err := l.cluster.Wait(ctx); err != nil {
		return err
	}
	from := api.Key(key(keysPerRange))
	l.unmoved, err = l.admin.Ranges(ctx, api.RangeQuery{From: &from, Limit: rangeCount})
	return err
}

// move moves a follower of each of the next ranges to the new node.
func (l *load) move(ctx context.Context, keys []int) error {
	var moves errgroup.Group
	for _, r := range l.unmoved[:len(keys)] {
		follower := r.Replicas[slices.IndexFunc(r.Replicas, func(each api.Replica) bool { return each.Node != r.Leader })]
		moves.Go(func() error {
			return l.admin.Move(ctx, api.MoveRequest{Range: r.ID, From: follower.Node, To: l.cluster.Node(3).ID(), Wait: true})
		})
	}
	l.unmoved = l.unmoved[len(keys):]
	return moves.Wait()
}
