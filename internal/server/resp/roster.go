package resp

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// A roster has the node's connections, for CLIENT LIST.
type roster struct {
	mu       sync.Mutex
	listings map[int64]*listing
}

// A listing is what other connections may know of one.
type listing struct {
	id            int64
	remote, local net.Addr
	opened        clock.Time
	active        atomic.Int64           // When it last sent a command, as a time since opened.
	name          atomic.Pointer[[]byte] // Never nil.

	channels, patterns atomic.Int64 // Those to which it has subscribed.
}

func (r *roster) add(id int64, socket net.Conn) *listing {
	l := &listing{id: id, remote: socket.RemoteAddr(), local: socket.LocalAddr(), opened: clock.Now()}
	l.name.Store(new([]byte))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listings[id] = l
	return l
}

func (r *roster) remove(id int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.listings, id)
}

func (r *roster) all() []*listing {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.listings))
}

// noteCommand costs the commands of a pipeline only a comparison.
func (l *listing) noteCommand(now clock.Time) {
	if since := int64(now.Sub(l.opened)); since > l.active.Load() {
		l.active.Store(since)
	}
}

func (l *listing) appendLine(b []byte, now clock.Time) []byte {
	b = fmt.Appendf(b, "id=%d addr=%v laddr=%v name=", l.id, l.remote, l.local)
	for _, c := range *l.name.Load() {
		if c < '!' || c > '~' { // It would pass for the end of a field or line.
			c = '?'
		}
		b = append(b, c)
	}
	age := now.Sub(l.opened)
	b = fmt.Appendf(b, " age=%d idle=%d", age/time.Second, max(age-time.Duration(l.active.Load()), 0)/time.Second)
	flags := "N"
	if l.listens() {
		flags = "P"
	}
	return fmt.Appendf(b, " flags=%s db=0 sub=%d psub=%d ssub=0\n", flags, l.channels.Load(), l.patterns.Load())
}

func (l *listing) listens() bool { return l.channels.Load()+l.patterns.Load() > 0 }

// listClients is CLIENT LIST. One that may not write all keys learns nothing of the others.
func (c *conn) listClients(args [][]byte) *command {
	list := []*listing{c.listing}
	if c.access == ReadWrite && !c.holder.limited {
		list = c.server.roster.all()
	}
	switch {
	case len(args) == 0:
	case len(args) == 2 && is(args[0], "TYPE") && (is(args[1], "NORMAL") || is(args[1], "PUBSUB")):
		list = slices.DeleteFunc(list, func(l *listing) bool { return l.listens() != is(args[1], "PUBSUB") })
	case len(args) == 2 && is(args[0], "TYPE"):
		if !is(args[1], "MASTER") && !is(args[1], "REPLICA") && !is(args[1], "SLAVE") {
			return refusing("ERR Unknown client type")
		}
		list = nil
	case len(args) > 1 && is(args[0], "ID"):
		asked := map[int64]bool{}
		for _, arg := range args[1:] {
			id, valid := numeral.ParseInt(arg)
			if !valid {
				return refusing("ERR Invalid client ID")
			}
			asked[id] = true
		}
		list = slices.DeleteFunc(list, func(l *listing) bool { return !asked[l.id] })
	default:
		return refusing(errSyntax)
	}
	const lineBytes = 160 + maxNameBytes
	if err := c.reserve(len(list) * lineBytes); err != nil {
		return refusing(err.Error())
	}
	return describeClients(list...)
}

func describeClients(list ...*listing) *command {
	slices.SortFunc(list, func(a, b *listing) int { return cmp.Compare(a.id, b.id) })
	var lines []byte
	now := clock.Now()
	for _, l := range list {
		lines = l.appendLine(lines, now)
	}
	return replying(appendBulk(nil, lines))
}
