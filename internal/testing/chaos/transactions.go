package chaos

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// Transactions have ranges of their own, beyond the scans of the other keys. Each begins with two prefixes, and may split between them.
var (
	transactionPrefixes = []string{"t0", "t1", "t2", "t3", "t4", "t5"}
	transactionSplits   = []api.Key{"t0", "t2", "t4"}
)

const (
	transactors        = 4 // In Go. Each Redis port has one more.
	transactionSpacing = 40 * time.Millisecond
)

func isTransactionKey(key string) bool { return key[0] == 't' && strings.Contains(key, ":") }

func (l *load) keepTransacting(ctx, running context.Context, i int) {
	for rng := rand.New(rand.NewPCG(uint64(i), 0)); clock.Sleep(running, between(rng, 0, transactionSpacing)); {
		began := l.world.now()
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		if err := l.transact(ctx, i, rng); err != nil {
			l.world.violate(Refuses, began, "a transaction failed with an error that is not retryable: %v", err)
		}
		cancel()
	}
}

func (l *load) transact(ctx context.Context, i int, rng *rand.Rand) error {
	if i < transactors {
		return l.transactions.Send(ctx, l.native[i%goClients].Client, rng, l.world.now)
	}
	return l.transactions.SendToRedis(ctx, l.redis[i-transactors].Client, rng, l.world.now, l.upgrading)
}

func (r *run) judgeTransactions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healTime)
	defer cancel()
	r.result.OrderedReads = int(r.load.orderedReads.Load())
	r.result.Transactions = r.load.transactions.Count(txncheck.Applied)
	r.result.RedisTransactions, r.result.RedisUndecided = r.load.transactions.CountThroughRedis(txncheck.Applied), r.load.transactions.CountThroughRedis(txncheck.Unknown)
	db, err := client.Dial(ctx, r.cluster.Addrs())
	if err == nil {
		defer db.Close()
		err = r.load.transactions.Finish(ctx, db)
	}
	if err != nil {
		r.violate(Serializable, 0, "%v", err)
	}
}

// killCoordinator slows every disk, so that transactions spend nearly all their time between their Prepares and
// their Resolves. It then splits one of their ranges, and kills its leader.
func (r *run) killCoordinator(ctx context.Context, rng *rand.Rand) error {
	key, members, at := api.Key(transactionPrefixes[rng.IntN(len(transactionPrefixes))]), r.members(), r.pick(rng, 1)
	r.setDisk(faultinject.Disk{Delay: 50 * time.Millisecond}, members...)
	_ = r.operate(ctx, adminTimeout, func(ctx context.Context, c api.Cluster) error { // If this fails, any node will do.
		_, _ = c.Split(ctx, []api.Key{key})
		list, err := c.Ranges(ctx, api.RangeQuery{Key: &key})
		if err == nil && len(list) == 1 && list[0].Leader != 0 && r.scene().slotOf(list[0].Leader) != noSlot {
			at = []slot{r.scene().slotOf(list[0].Leader)}
		}
		return err
	})
	clock.Sleep(ctx, between(rng, 0, 500*time.Millisecond))
	r.note("kill %v, in the midst of transactions on %q", r.names(at), key)
	r.kill(at...)
	r.setDisk(faultinject.Disk{}, members...)
	if err := r.pass(ctx, between(rng, 0, 4*time.Second)); err != nil {
		return err
	}
	return r.start(ctx, at...)
}
