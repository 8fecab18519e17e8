package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock"
)

// One Redis connection sets a series of keys to the number of its round, in one pipeline and in several ways. So no key is ever ahead of one before it, also
// if some writes fail. Another reads them from the last to the first, and must see no number fall. The keys lie in the ranges of transactions, since they may be locked.
const (
	orderedSeries   = 2 // At a time.
	roundsPerSeries = 30
	roundSpacing    = 20 * time.Millisecond
)

// A way is a write and a read of a key, which stands for "K" in both, as the round does for "N".
type way struct{ write, read []string }

var ways = []way{
	{[]string{"SET", "K", "N"}, []string{"GET", "K"}},
	{[]string{"MSET", "K", "N"}, []string{"GET", "K"}},
	{[]string{"GETSET", "K", "N"}, []string{"GET", "K"}},
	{[]string{"HSET", "K", "f", "N"}, []string{"HGET", "K", "f"}},
	{[]string{"EVAL", "return redis.call('SET', KEYS[1], ARGV[1])", "1", "K", "N"}, []string{"GET", "K"}},
}

func (l *load) keepInOrder(ctx, running context.Context, n int) {
	for ; clock.Sleep(running, roundSpacing); n += orderedSeries {
		writer, reader := rand.IntN(slots), rand.IntN(slots)
		if nodes := l.world.scene().nodes; nodes[writer].running && nodes[reader].running {
			l.runSeries(ctx, running, l.redis[writer], l.redis[reader], n)
		}
	}
}

func (l *load) runSeries(ctx, running context.Context, writer, reader redisFrontend, n int) {
	var keys []string
	var writes, reads [][]string
	some := ways[:1+rand.IntN(len(ways))]
	for _, i := range rand.Perm(len(transactionPrefixes)) {
		w := some[rand.IntN(len(some))]
		keys, writes, reads = append(keys, fmt.Sprint(transactionPrefixes[i], ":order", n)), append(writes, w.write), append(reads, w.read)
	}
	backwards := slices.Clone(keys)
	slices.Reverse(backwards)
	slices.Reverse(reads)

	writing, stop := context.WithCancel(running)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	reading.Go(func() {
		for clock.Sleep(writing, rand.N(roundSpacing)) {
			began := l.world.now()
			seen, _ := l.sendInOrder(ctx, reader, reads, backwards, 0)
			if !slices.IsSorted(seen) {
				l.world.violate(InOrder, began, "a pipeline read %v from %q, which another had written from the last to the first", seen, backwards)
			} else if len(seen) > 1 {
				l.orderedReads.Add(1)
			}
		}
	})
	for round := 1; round <= roundsPerSeries && clock.Sleep(running, rand.N(roundSpacing)); round++ {
		if _, replied := l.sendInOrder(ctx, writer, writes, keys, round); !replied {
			return // Its writes may apply at any time.
		}
	}
}

// sendInOrder returns the numbers in the replies before the first error, and whether all commands had a reply. None may succeed behind an error.
func (l *load) sendInOrder(ctx context.Context, d redisFrontend, commands [][]string, keys []string, round int) (numbers []int, replied bool) {
	began, pipe := l.world.now(), d.Pipeline()
	var replies []*redis.Cmd
	for i, command := range commands {
		var args []any
		for _, word := range command {
			args = append(args, cmp.Or(map[string]string{"K": keys[i], "N": strconv.Itoa(round)}[word], word))
		}
		replies = append(replies, pipe.Do(ctx, args...))
	}
	_, failed := pipe.Exec(ctx)
	for i, reply := range replies {
		value, err := reply.Result()
		if err == nil && value == nil {
			err = failed // It was never sent.
		}
		if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
			return numbers, false
		} else if err != nil && err != redis.Nil {
			if _, documented := d.outcome(err); !documented {
				l.world.violate(Refuses, began, "%v failed with an error that is not retryable: %v", reply.Args(), err)
			}
		} else if len(numbers) < i {
			l.world.violate(InOrder, began, "%v succeeded behind %v", reply.Args(), replies[len(numbers)])
		} else {
			number, _ := strconv.Atoi(fmt.Sprint(value))
			numbers = append(numbers, number)
		}
	}
	return numbers, true
}
