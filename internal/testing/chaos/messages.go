package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// Each Redis port has a subscriber and a publisher. That takes turns between PUBLISH, MULTI and a script, on keys in several ranges.
// A message has a name, and if a script has published it, the key and the count that this has reached.
const (
	channel        = "chaos"
	messageSpacing = 60 * time.Millisecond
	publishScript  = `redis.call('publish', ARGV[1], ARGV[2] .. ' ' .. KEYS[1] .. ' ' .. redis.call('incr', KEYS[1])) return 1`
)

// A message is one that was sent.
type message struct {
	name    string
	follows string // The last that its connection had had confirmed.
	call    time.Duration
	outcome lincheck.Outcome
}

// A hearing is what one connection has heard since it subscribed.
type hearing struct {
	since  time.Duration
	heard  []string
	closed bool
}

// A mail is the record of both.
type mail struct {
	mu       sync.Mutex
	sent     []message
	hearings []*hearing

	listeners sync.WaitGroup
	stop      context.CancelFunc
}

func (l *load) startMessages(ctx, running context.Context) {
	listening, stop := context.WithCancel(ctx)
	l.mail.stop = stop
	for i := range slot(slots) {
		l.mail.listeners.Go(func() {
			for clock.Sleep(listening, messageSpacing) {
				l.listen(listening, l.redis[i])
			}
		})
		l.tasks.Go(func() {
			for n := 0; clock.Sleep(running, messageSpacing); n++ {
				l.publish(ctx, running, l.redis[i], fmt.Sprintf("%d.%d", i, n))
			}
		})
	}
}

// listen lasts for one connection.
func (l *load) listen(ctx context.Context, d redisFrontend) {
	sub := d.Subscribe(ctx, channel)
	defer sub.Close()
	defer context.AfterFunc(ctx, func() { sub.Close() })()
	if _, err := sub.ReceiveTimeout(ctx, requestTimeout); err != nil {
		return
	}
	m, h := &l.mail, &hearing{since: l.world.now()}
	m.mu.Lock()
	m.hearings = append(m.hearings, h)
	m.mu.Unlock()
	for !h.closed {
		got, err := sub.Receive(ctx)
		m.mu.Lock()
		if got, isMessage := got.(*redis.Message); isMessage && err == nil {
			h.heard = append(h.heard, got.Payload)
		} else {
			h.closed = true
		}
		m.mu.Unlock()
	}
}

// publish lasts for one connection, which it leaves after an error.
func (l *load) publish(ctx, running context.Context, d redisFrontend, connName string) {
	conn := d.Conn()
	defer conn.Close()
	for n, last := 0, ""; running.Err() == nil; n++ {
		m := message{name: fmt.Sprintf("%s.%d", connName, n), follows: last, call: l.world.now(), outcome: lincheck.Answered}
		key, way := transactionPrefixes[rand.IntN(len(transactionPrefixes))]+":published", rand.IntN(3)
		var err error
		switch {
		case way == 0 || l.upgrading && !l.upgraded.Load(): // The release before can lose the messages of the others.
			err = conn.Publish(ctx, channel, m.name).Err()
		case way == 1:
			err = conn.Eval(ctx, publishScript, []string{key}, channel, m.name).Err()
		default:
			_, err = conn.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.Set(ctx, key+"-last", m.name, 0)
				return p.Publish(ctx, channel, m.name).Err()
			})
		}
		if err != nil {
			m.outcome, _ = d.outcome(err)
		}
		l.mail.mu.Lock()
		l.mail.sent, last = append(l.mail.sent, m), m.name
		l.mail.mu.Unlock()
		if err != nil {
			return
		} else if n%4 == 3 { // The others follow at once, and so may catch up with the relay.
			clock.Sleep(running, rand.N(8*messageSpacing))
		}
	}
}

// judgeMessages waits for those that are on their way.
func (r *run) judgeMessages(ctx context.Context) {
	m := &r.load.mail
	var faults []string
	for began := r.now(); ; {
		m.mu.Lock()
		faults, r.result.Deliveries = checkMessages(m.sent, m.hearings)
		m.mu.Unlock()
		if len(faults) == 0 || r.now()-began > requestTimeout || !clock.Sleep(ctx, time.Second) {
			break
		}
	}
	for _, fault := range faults {
		r.violate(Delivers, 0, "%s", fault)
	}
}

// checkMessages returns at most one fault for each hearing.
func checkMessages(sent []message, hearings []*hearing) (faults []string, deliveries int) {
	byName, next := map[string]message{}, map[string]string{}
	for _, m := range sent {
		byName[m.name] = m
	}
	for _, h := range hearings {
		deliveries += len(h.heard)
		if fault := h.check(sent, byName, next); fault != "" {
			faults = append(faults, fmt.Sprintf("the subscriber of %.1fs %s", h.since.Seconds(), fault))
		}
	}
	return faults, deliveries
}

// check is given in next what other subscribers have heard directly behind each message, and adds to that.
func (h *hearing) check(sent []message, byName map[string]message, next map[string]string) (fault string) {
	due := func(m message) bool { return m.outcome == lincheck.Answered && m.call > h.since }
	heard, counts, last := map[string]bool{}, map[string]int{}, ""
	for _, text := range h.heard {
		words := strings.Fields(text)
		m, known := byName[words[0]]
		switch {
		case !known || m.outcome == lincheck.NotApplied:
			return "heard " + m.name + ", which was refused or never sent"
		case heard[m.name]:
			return "heard " + m.name + " twice"
		case m.follows != "" && due(byName[m.follows]) && !heard[m.follows]:
			return "heard " + m.name + " without " + m.follows + " before it"
		case last != "" && next[last] != "" && next[last] != m.name:
			return "heard " + m.name + " behind " + last + ", where another heard " + next[last]
		}
		if len(words) == 3 {
			count, _ := strconv.Atoi(words[2])
			if before := counts[words[1]]; before != 0 && count != before+1 {
				return fmt.Sprintf("heard count %d of %q behind %d", count, words[1], before)
			}
			counts[words[1]] = count
		}
		heard[m.name], next[last], last = true, m.name, m.name
	}
	if i := slices.IndexFunc(sent, func(m message) bool { return due(m) && !heard[m.name] }); i >= 0 && !h.closed {
		return "is open, and never heard " + sent[i].name + ", which was confirmed"
	}
	return ""
}
