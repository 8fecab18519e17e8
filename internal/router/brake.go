package router

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/clock"
	"github.com/drover-kv/drover/internal/wire"
)

const (
	// refusalsPerAnswer lets all the excess be refused at once, up to four times
	// the load that is served. mostCredit covers a moment with few answers.
	refusalsPerAnswer = 3
	mostCredit        = 1 << 18
	freshCredit       = mostCredit / 8

	// One refused put in sampledPuts is remembered. If it comes again it costs enough
	// that the brake goes on once retries are about a twentieth of what is served.
	sampledPuts    = 16
	rememberedPuts = 4096
	repeatCost     = 256 * sampledPuts
	printedBytes   = 256 // Of a value.

	// brakeReview is also time enough for the callers who were refused to come back.
	brakeReview = time.Second

	// The gap between tries is two reviews, and doubles so often.
	mostDoublings = 3

	// maxWaiting bounds the calls in all lobbies. Each has a caller, whose own state
	// is usually larger. Beyond it every refusal is quick again.
	maxWaiting = 1 << 21
)

// A brake decides whether a call for which there is no room is refused, or waits.
//
// A refusal is best for a caller who takes it. But many try again, and their retries
// can take so much CPU that answers lie unread. That looks like more overload, and
// goes on for ever, whatever began it. A call that waits costs nothing meanwhile.
//
// So answers earn the credit that refusals spend. Retries multiply refusals and so
// use it up, the sooner if they can be recognised, and then the brake is on: calls
// wait in lobbies. It stays on while those are emptying. If they are not, the load is
// too much even without retries, so refusals get another try, though less and less often.
type brake struct {
	credit   atomic.Int64
	waiting  atomic.Int64 // In all lobbies.
	reviewAt atomic.Int64 // A clock.Time. Zero while the brake is off.

	refused [rememberedPuts]atomic.Uint64 // Hashes.

	mu          sync.Mutex
	reviewed    int64      // What was waiting at the last review.
	tryAt       clock.Time // Until then the brake stays on, unless nothing waits.
	failedTries int        // In a row.
}

// earn is for each answer. Unless there have been refusals, it writes nothing.
func (b *brake) earn() {
	if b.credit.Load() < mostCredit {
		b.credit.Add(refusalsPerAnswer)
	}
}

// cost returns what refusing req spends. Only a put can be known for a retry, by its
// value: any other request may be as like the last one as a busy key makes it.
func (b *brake) cost(req *wire.Request) int64 {
	if req.Op != wire.Put {
		return 1
	}
	hash := xxhash.Sum64(req.Key)*31 + xxhash.Sum64(req.Value[:min(len(req.Value), printedBytes)])
	if hash%sampledPuts != 0 || b.refused[hash/sampledPuts%rememberedPuts].Swap(hash) != hash {
		return 1
	}
	return repeatCost
}

// refuses reports whether to refuse req, for which there is no room.
func (b *brake) refuses(req *wire.Request, now clock.Time) bool {
	reviewAt := b.reviewAt.Load()
	if reviewAt == 0 && b.credit.Add(-b.cost(req)) >= 0 {
		return true
	}
	if int64(now) >= reviewAt && b.mu.TryLock() {
		b.review(now, reviewAt)
		b.mu.Unlock()
	}
	return b.waiting.Load() >= maxWaiting
}

func (b *brake) review(now clock.Time, due int64) {
	waiting := b.waiting.Load()
	switch {
	case b.reviewAt.Load() != due:
		return // Another has just done it.
	case due == 0:
		// A try that ends with the lobbies still in use has only cost CPU.
		if b.failedTries = min(b.failedTries+1, mostDoublings); waiting == 0 {
			b.failedTries = 0
		}
		b.reviewed, b.tryAt = math.MaxInt64, now.Add(2*brakeReview<<b.failedTries)
	case waiting > 0 && (waiting < b.reviewed || now < b.tryAt):
		b.reviewed = waiting
	default:
		b.credit.Store(freshCredit)
		b.reviewAt.Store(0)
		return
	}
	b.reviewAt.Store(int64(now.Add(brakeReview)))
}
