package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// Each expiring key is used by one client, from its first put until it has been seen to expire.
// The search for a linearization finds one that goes early or comes back, and checkExpiry one that is late.
const (
	expiringClients = 16
	expiryPoll      = 60 * time.Millisecond

	// readsAfterExpiry is how often a key that is gone is read again, in case it comes back.
	readsAfterExpiry = 5
)

func expiring(i, client, n int) string { return fmt.Sprintf("%s@%d-%d", register(i), client, n) }
func isExpiring(key string) bool       { return strings.Contains(key, "@") }

// keepExpiring sees one key after another expire, until running ends.
func (l *load) keepExpiring(ctx, running context.Context, client int) {
	for n := 0; clock.Sleep(running, expiryPoll); n++ {
		key := expiring(rand.IntN(registers), client, n)
		ttl := 100*time.Millisecond + rand.N(3*time.Second).Truncate(time.Millisecond)
		put := lincheck.Op{Client: client, Kind: wire.Put, Key: key, Value: "first", TTL: ttl}
		if l.sendThroughAny(ctx, &put) != nil {
			continue
		}
		renews := n%3 == 0 // Close to the deadline, so that the write races with expiry and with the sweep.
		for missed := 0; missed < readsAfterExpiry && clock.Sleep(running, rand.N(2*expiryPoll)); {
			op := lincheck.Op{Client: client, Kind: wire.Get, Key: key}
			if renews && l.world.now() > put.Call+ttl-expiryPoll {
				op.Kind, op.Value, op.TTL, renews = []wire.Op{wire.Put, wire.PutIfAbsent, wire.PutIfPresent}[rand.IntN(3)], "second", ttl, false
			} else if rand.IntN(4) == 0 {
				op.Kind, op.End, op.Limit = wire.Scan, key+"\x00", 1
			}
			if l.sendThroughAny(ctx, &op) == nil && !op.Kind.Writes() && valueSeen(&op) == "" {
				missed++
			}
		}
	}
}

func (l *load) sendThroughAny(ctx context.Context, op *lincheck.Op) error {
	through := frontend(l.native[rand.IntN(goClients)])
	if at := rand.IntN(2 * slots); at < slots && l.world.scene().nodes[at].running {
		through = l.redis[at]
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return l.send(ctx, through, op)
}

// valueSeen returns what a read of one key saw, which is empty if the key was missing.
func valueSeen(read *lincheck.Op) string {
	if len(read.Pairs) > 0 {
		return read.Pairs[0].Value
	}
	return read.Got
}

// checkExpiry finds the keys that were seen after a second and 0.1% more than their time to live.
// A change of leader may lose time, so it counts from the first answer after the last one.
// It also returns how many keys were seen to expire.
func checkExpiry(ops []lincheck.Op, elections []election) (found []Violation, expired int) {
	byKey := map[string][]*lincheck.Op{} // In order, since one client made each list.
	for i := range ops {
		if op := &ops[i]; isExpiring(op.Key) && op.Outcome == lincheck.Answered {
			byKey[op.Key] = append(byKey[op.Key], op)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		answered := byKey[key]
		if last := answered[len(answered)-1]; !last.Kind.Writes() && valueSeen(last) == "" {
			expired++
		}
		own := slices.DeleteFunc(slices.Clone(elections), func(e election) bool {
			return e.desc.ID == ranges.SystemRange || !e.desc.Span.Contains([]byte(key))
		})
		if i := slices.IndexFunc(answered, func(op *lincheck.Op) bool { return seenLate(op, answered, own) }); i >= 0 {
			read := answered[i]
			found = append(found, Violation{Expires, read.Call, read.Return, fmt.Sprintf("%q is late: %v", key, read)})
		}
	}
	return found, expired
}

// seenLate reports whether read saw a value that should have expired. answered and elections are those of its key.
func seenLate(read *lincheck.Op, answered []*lincheck.Op, elections []election) bool {
	i := slices.IndexFunc(answered, func(op *lincheck.Op) bool { return op.TTL > 0 && op.Value == valueSeen(read) })
	if i < 0 {
		return false // It saw nothing, or a write whose outcome is unknown.
	}
	ttl, since := answered[i].TTL, answered[i].Call
	for _, e := range elections {
		if e.at <= read.Return+reportLag {
			since = max(since, e.at)
		}
	}
	i = slices.IndexFunc(answered, func(op *lincheck.Op) bool { return op.Call >= since })
	return i >= 0 && read.Call > answered[i].Return+ttl+ttl/1000+time.Second
}
