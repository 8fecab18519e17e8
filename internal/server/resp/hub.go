package resp

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/server/messages"
)

const (
	followGap = 5 * time.Millisecond

	// A node that has not read the log for maxUnread closes its subscribers, which may then find another.
	maxUnread = 15 * time.Second

	// The patterns of a node's subscribers may take stepsPerMicro beyond the free ones, which is about a tenth of a core.
	// To send a subscriber one message once more, for a further pattern, counts as repeatSteps.
	stepsPerMicro, repeatSteps = 50, 128
)

// A hub has a node's subscribers, and follows the log of messages while there are any. It matches names and patterns itself.
// Their memory and their matching each have a budget, and when that is spent, the party that takes the most loses connections.
//
// It is safe for concurrent use. Its lock comes before a pipeline's.
type hub struct {
	server *server
	hurry  chan struct{}

	mu          sync.Mutex
	subscribers map[*subscriber]struct{}
	topics      topics
	following   bool
	next        *round // That which has yet to begin.

	bytes    int                     // Of all subscriptions,
	byParty  map[admission.Party]int // and of each party's.
	owed     int                     // Steps, of which maxSteps may be owed,
	owedAt   clock.Time              // as of this.
	messages uint64                  // Counts those delivered.
}

// A round is one reading of the log, up to where that ends as it begins.
type round struct {
	done chan struct{}
	err  error
}

func newHub(s *server) *hub {
	return &hub{
		server: s, hurry: make(chan struct{}, 1), subscribers: map[*subscriber]struct{}{}, byParty: map[admission.Party]int{},
		next: &round{done: make(chan struct{})},
	}
}

func (h *hub) poke() {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
}

// catchUp waits until all that the log has so far has been delivered. It makes s one of the subscribers, with or without names.
func (h *hub) catchUp(s *subscriber) error {
	h.mu.Lock()
	h.subscribers[s] = struct{}{}
	next := h.next
	if !h.following {
		h.following = true
		go h.follow()
	}
	h.mu.Unlock()
	h.poke()
	select {
	case <-next.done:
		return next.err
	case <-time.After(h.server.budget):
		return errors.New("the published messages cannot be read just now")
	}
}

// follow runs until there are no subscribers.
func (h *hub) follow() {
	reader, readAt, rechecked := messages.Reader{Do: h.server.read, Deliver: h.deliver}, time.Now(), time.Now()
	for {
		h.mu.Lock()
		this := h.next
		h.next, h.following = &round{done: make(chan struct{})}, len(h.subscribers) > 0
		goesOn := h.following
		h.mu.Unlock()
		if !goesOn {
			close(this.done)
			return
		}
		this.err = reader.CatchUp()
		if this.err == messages.ErrGap || this.err != nil && time.Since(readAt) >= maxUnread {
			h.closeIf(func(*subscriber) bool { return true })
		}
		if this.err == nil || this.err == messages.ErrGap {
			this.err, readAt = nil, time.Now()
		}
		close(this.done)
		if time.Since(rechecked) >= recheckInterval {
			h.closeIf((*subscriber).hasLapsed)
			rechecked = time.Now()
		}
		select {
		case <-h.hurry:
		case <-time.After(followGap):
		}
	}
}

// closeIf spares those that have yet to subscribe to anything.
func (h *hub) closeIf(must func(*subscriber) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for s := range h.subscribers {
		if s.count() > 0 && must(s) {
			h.expel(s)
		}
	}
}

// expel closes a subscriber, which from then on costs nothing. The lock must be held.
func (h *hub) expel(s *subscriber) {
	s.close()
	h.dropAll(s)
}

func (h *hub) deliver(channel, message []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.messages++
	var tail []byte
	for _, t := range h.match(channel) {
		head := []byte("3\r\n$7\r\nmessage\r\n")
		if t.kind == ofPattern {
			head = appendBulk([]byte("4\r\n$8\r\npmessage\r\n"), t.name)
		}
		if tail == nil {
			tail = appendBulk(appendBulk(nil, channel), message)
		}
		for s := range t.subscribers {
			if s.heard == h.messages {
				h.owed += repeatSteps + len(tail)/lookupSteps
				h.topics.charge(t, repeatSteps+len(tail)/lookupSteps)
			}
			s.heard = h.messages
			if !s.mayHear(channel) || !s.send(head, tail) {
				h.expel(s)
			}
		}
	}
}

// match returns all the topics that fit a channel, once it has closed those whose patterns cost too much.
func (h *hub) match(channel []byte) []*topic {
	now := clock.Now()
	h.owed, h.owedAt = h.owed-int(min(now.Sub(h.owedAt), time.Second)*stepsPerMicro/time.Microsecond), now
	if h.owed <= 0 {
		h.owed, h.topics.period = 0, h.topics.period+1
	}
	for blamed := map[admission.Party]bool(nil); ; {
		found, steps := h.topics.match(channel, maxSteps+freeSteps-h.owed)
		h.owed += steps - freeSteps
		if h.owed <= maxSteps {
			return found
		} else if blamed == nil {
			blamed = map[admission.Party]bool{}
		}
		h.expelCostliest(blamed)
		h.owed, h.topics.period = 0, h.topics.period+1
	}
}

// expelCostliest closes the costlier connections of the party whose patterns have taken the most steps. If the same message
// has already led to that, it closes all that have patterns. The lock must be held.
func (h *hub) expelCostliest(blamed map[admission.Party]bool) {
	ofParty, ofSubscriber := map[admission.Party]int{}, map[*subscriber]int{}
	for _, t := range h.topics.byName[ofPattern] {
		share := 1 + h.topics.spentOn(t)/len(t.subscribers)
		for s := range t.subscribers {
			ofParty[s.party] += share
			ofSubscriber[s] += share
		}
	}
	party := greatest(ofParty)
	maps.DeleteFunc(ofSubscriber, func(s *subscriber, _ int) bool { return s.party != party })
	most := ofSubscriber[greatest(ofSubscriber)]
	for s, steps := range ofSubscriber {
		if steps >= most/2 || blamed[party] {
			h.logExpulsion(s, "its patterns take too long to match")
			h.expel(s)
		}
	}
	blamed[party] = true
}

func greatest[K comparable](amounts map[K]int) (key K) {
	if len(amounts) == 0 {
		return key
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(amounts)), func(a, b K) int { return cmp.Compare(amounts[a], amounts[b]) })
}

func (h *hub) logExpulsion(s *subscriber, why string) {
	if log := h.server.Log; log != nil {
		log.Warn("a subscriber is closed", "credential", s.holder.Load().credential, "from", s.raw.RemoteAddr().String(), "reason", why)
	}
}

// reserve takes memory for more subscriptions. They may have half of what the node keeps for its clients, since nothing makes them give
// it back. Beyond that, a party that has more than s's would makes room. The lock must be held.
func (h *hub) reserve(s *subscriber, bytes int) bool {
	for limit := int(h.server.Quota.Usage().Limits.Bytes / 2); h.bytes+bytes > limit; {
		party, held := greatest(h.byParty), map[*subscriber]int{}
		if h.byParty[party] <= h.byParty[s.party]+bytes {
			return false
		}
		for other := range h.subscribers {
			if other.party == party {
				held[other] = other.bytes
			}
		}
		h.logExpulsion(greatest(held), "its credential has the most subscriptions, and another needs room")
		h.expel(greatest(held))
	}
	if !s.pipe.reserve(bytes, true) {
		return false
	}
	s.bytes, h.bytes, h.byParty[s.party] = s.bytes+bytes, h.bytes+bytes, h.byParty[s.party]+bytes
	return true
}

func (h *hub) release(s *subscriber, bytes int) {
	s.pipe.release(bytes)
	s.bytes, h.bytes, h.byParty[s.party] = s.bytes-bytes, h.bytes-bytes, h.byParty[s.party]-bytes
	if h.byParty[s.party] == 0 {
		delete(h.byParty, s.party)
	}
}

// add confirms each name, or else returns the error for all.
func (h *hub) add(s *subscriber, kind int, verb string, names [][]byte) (refused string) {
	bytes := 0
	for _, name := range names {
		bytes += subscriptionBytes(kind, len(name))
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.bytes+bytes > maxSubscribedBytes {
		return "ERR a connection may have about 20000 subscriptions"
	} else if !h.reserve(s, bytes) {
		return string(errNoMemory)
	}
	for _, name := range names {
		t := h.topics.open(kind, string(name))
		if t.subscribers == nil {
			t.subscribers = map[*subscriber]struct{}{}
		}
		if _, has := t.subscribers[s]; has {
			h.release(s, subscriptionBytes(kind, len(name)))
		}
		t.subscribers[s], s.topics[kind][t] = struct{}{}, struct{}{}
		h.server.Audience.own.set(kind, t.name, len(t.subscribers))
		s.confirm(verb, &t.name)
	}
	return ""
}

// remove gives up all names of the kind if it is given none.
func (h *hub) remove(s *subscriber, kind int, verb string, args [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var names []string
	for _, arg := range args {
		names = append(names, string(arg))
	}
	if len(args) == 0 {
		for t := range s.topics[kind] {
			names = append(names, t.name)
		}
		slices.Sort(names)
	}
	for _, name := range names {
		h.drop(s, kind, h.topics.byName[kind][name])
		s.confirm(verb, &name)
	}
	if len(names) == 0 {
		s.confirm(verb, nil)
	}
}

// drop ends a subscription, if s has it. t may be nil. The lock must be held.
func (h *hub) drop(s *subscriber, kind int, t *topic) {
	if _, has := s.topics[kind][t]; !has {
		return
	}
	h.release(s, subscriptionBytes(kind, len(t.name)))
	delete(s.topics[kind], t)
	delete(t.subscribers, s)
	h.server.Audience.own.set(kind, t.name, len(t.subscribers))
	if len(t.subscribers) == 0 {
		h.topics.remove(t)
	}
}

func (h *hub) dropAll(s *subscriber) {
	for kind, all := range s.topics {
		for t := range all {
			h.drop(s, kind, t)
		}
	}
}
