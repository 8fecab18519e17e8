package store

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/replica"
)

const (
	defaultShards          = 16 // A few times the cores that a turn may use, so that they finish together.
	defaultAdvancesPerTurn = 24
)

// A shard is the replicas of some ranges. In a turn they advance one after another, while other
// shards may run on other cores. See journal/decisions/cores.md.
//
// Invariant: while shards run in parallel, a shard changes only itself, its own replicas and what
// replica.Shared allows, and nothing changes the rest of the store. All other changes go through
// exclusively. Store.assertExclusive checks this.
type shard struct {
	store *Store
	node  replica.Env

	requests []request
	inbox    []envelope
	waiters  []syncWaiter
	synced   raftlog.Position // The log's synced position when waiters was last examined.
	alarms   alarms
	ready    []*replica.Replica

	cold       []*replica.Replica // Scratch space for prefetch.
	prefetched uint64             // Keeps the compiler from dropping the loads of prefetch.

	parallel bool // The shard is in its turn, perhaps beside others.
	deferred []func(*Store)
	replies  []reply
	unrouted []envelope // Messages from the inbox that found no replica.
	outbox   []envelope
}

// An envelope is a message with its sender, or with its recipient if it is outgoing.
type envelope struct {
	peer ranges.NodeID
	msg  wire.Message
}

// A request is a client's request that its replica has not been given yet.
type request struct {
	replica *replica.Replica
	req     *wire.Request
	reply   func(wire.Response)
}

type syncWaiter struct {
	through raftlog.Position
	replica *replica.Replica
}

func newShard(s *Store, seed uint64) *shard {
	sh := &shard{store: s}
	sh.node = replica.Env{Host: (*host)(sh), Shared: &s.node, Rand: rand.New(rand.NewPCG(seed, 0))}
	return sh
}

func (s *Store) shardOf(id ranges.RangeID) *shard { return s.shards[uint64(id)%uint64(len(s.shards))] }

// load estimates how many replicas the shard's next turn will visit.
func (sh *shard) load() int {
	n := len(sh.requests) + len(sh.inbox) + min(len(sh.ready), sh.store.advancesPerTurn)
	if sh.synced != sh.node.Log.Synced() {
		n += (len(sh.waiters) + 1) / 2 // Most only send an answer that is ready.
	}
	if sh.alarmed() {
		n++
	}
	return n
}

// prefetch readies the CPU's cache for the next turn of the given shards.
func (sh *shard) prefetch(shards ...*shard) {
	for _, other := range shards {
		sh.cold = other.appendCold(sh.cold)
	}
	sh.prefetched = replica.Prefetch(sh.cold[:min(len(sh.cold), maxPrefetched)])
	sh.cold = emptied(sh.cold)
}

// appendCold appends the replicas that the next turn will visit, and that may have been idle
// for long. One that gets an acknowledgement has only just sent an entry.
func (sh *shard) appendCold(cold []*replica.Replica) []*replica.Replica {
	for i := range sh.requests {
		cold = append(cold, sh.requests[i].replica)
	}
	for i := range sh.inbox {
		m := &sh.inbox[i].msg
		if r := sh.store.replicas[m.Range]; r != nil && m.Raft.GetType() != raftpb.MsgAppResp {
			cold = append(cold, r)
		}
	}
	return slices.Compact(cold)
}

func (sh *shard) alarmed() bool { return len(sh.alarms) > 0 && sh.alarms[0].at <= sh.store.now }

// turn does the shard's part of Store.Turn.
func (sh *shard) turn() {
	sh.parallel = true
	if sh.store.scheduler.eachPrefetches {
		sh.prefetch(sh)
	}
	for _, q := range sh.requests {
		q.replica.Submit(q.req, q.reply)
	}
	sh.requests = emptied(sh.requests)
	sh.releaseSynced()
	for i := range sh.inbox {
		sh.route(&sh.inbox[i])
	}
	sh.inbox = emptied(sh.inbox)
	for n := 0; n <= sh.store.advancesPerTurn/2 && sh.alarmed(); n++ {
		r := sh.alarms[0].replica
		sh.alarms.pop()
		r.Ring()
	}
	n := 0
	for ; n < len(sh.ready) && n < sh.store.advancesPerTurn; n++ { // Advancing one may ready it again.
		sh.ready[n].Advance()
	}
	rest := copy(sh.ready, sh.ready[n:])
	clear(sh.ready[rest:])
	sh.ready = sh.ready[:rest]
	sh.parallel = false
}

func (sh *shard) releaseSynced() {
	if sh.synced == sh.node.Log.Synced() {
		return
	}
	sh.synced = sh.node.Log.Synced()
	waiting := sh.waiters[:0]
	for _, w := range sh.waiters {
		if w.through <= sh.synced {
			w.replica.Synced()
		} else {
			waiting = append(waiting, w)
		}
	}
	clear(sh.waiters[len(waiting):])
	sh.waiters = waiting
}

func (sh *shard) route(e *envelope) {
	if r := sh.store.addressee(&e.msg); r != nil {
		r.Receive(e.peer, &e.msg)
	} else {
		sh.unrouted = append(sh.unrouted, *e)
	}
}

// exclusively runs f when no shard is running: at once if possible, and otherwise at the end of
// the turn's parallel part. The calls of one shard keep their order, but not those of different shards.
func (sh *shard) exclusively(f func(*Store)) {
	if sh.parallel || len(sh.deferred) > 0 {
		sh.deferred = append(sh.deferred, f)
	} else {
		f(sh.store)
	}
}

// runDeferred runs the calls and sends the replies that the shard put off during its turn.
// No shard may still be running.
func (sh *shard) runDeferred() {
	for i := 0; i < len(sh.deferred); i++ {
		sh.deferred[i](sh.store)
	}
	sh.deferred = emptied(sh.deferred)
	for _, r := range sh.replies {
		sh.store.reply(r)
	}
	sh.replies = emptied(sh.replies)
}

// deliverUnrouted gives the store the messages that found no replica. It must follow runDeferred of
// every shard. Until then a split may have been applied whose new replicas do not exist yet, and a
// notice of removal would take one of them for lost: see awaitsSplitReplay.
func (sh *shard) deliverUnrouted() {
	for i := range sh.unrouted {
		sh.store.deliver(sh.unrouted[i].peer, &sh.unrouted[i].msg)
	}
	sh.unrouted = emptied(sh.unrouted)
}

// next returns when the shard will need another turn.
func (sh *shard) next() clock.Time {
	switch {
	case len(sh.ready) > 0:
		return sh.store.now
	case len(sh.alarms) > 0:
		return sh.alarms[0].at + alarmGrain
	}
	return clock.Never
}

// emptied returns list with nothing in it, for use again.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}
