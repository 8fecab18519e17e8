package rights

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// A View shows a client routes that have no key which it may not read. Clients of every release must find their way by those,
// also while the grant changes. See journal/decisions/veiled-routes.md, and the router's TestVeiledRoutesLeadToEveryKey.
//
// A range is cut down to one span of readable keys at a time. One that begins among foreign keys begins at a veil instead: a made-up key just below a readable one.
// A client keeps its routes by their starts, so a later veil sorts after an earlier one, and shadows it.
// Foreign keys lie in a range that does not exist, so that a request for one finds a node to deny it.
type View struct {
	Readable ranges.Spans
	Version  uint64 // It rises with every change of Readable.
	MaxKey   int    // The length of the longest key by which a request is routed.
}

// veil returns a start for d that is less than key, whose last byte must not be zero. It is longer than any request's key,
// so none lies between the two: such a key could be in another range, and no later veil would shadow this one for it.
func (v View) veil(key string, d *ranges.Descriptor) string {
	veil := []byte(key + strings.Repeat("\xff", v.MaxKey-len(key)))
	veil[len(key)-1]--
	for _, n := range []uint64{v.Version, uint64(d.Generation), uint64(d.ID)} {
		veil = binary.BigEndian.AppendUint64(veil, n)
	}
	return string(veil)
}

// unveil returns the key below which a veil lies, and its range. Any other key comes back with no range, cut to MaxKey.
func (v View) unveil(asked string) (string, ranges.RangeID) {
	key := asked[:min(len(asked), v.MaxKey)]
	if len(asked) == v.MaxKey+3*8 {
		for i := len(key) - 1; i >= 0; i-- {
			if key[i] != 0xff {
				return key[:i] + string([]byte{key[i] + 1}), ranges.RangeID(binary.BigEndian.Uint64([]byte(asked[len(asked)-8:])))
			}
		}
	}
	return key, 0
}

// foreign is the ID of the range that does not exist.
const foreign = ^ranges.RangeID(0)

// lift raises the era of true ranges, so that each replaces any foreign one that a narrower grant has left in its span.
var lift = ranges.Recovery(2).FirstGeneration() - ranges.Recovery(1).FirstGeneration()

// route returns the first readable part of r that does not end before key, or nil.
func (v View) route(r ranges.Route, key string) *ranges.Route {
	parts := v.Readable.Within(r.Desc.Span)
	i := slices.IndexFunc(parts, func(s ranges.Span) bool { return s.End == "" || s.End > key })
	if i < 0 {
		return nil
	}
	d := *r.Desc
	d.Span = parts[i]
	if d.Span.Start != r.Desc.Span.Start {
		d.Span.Start = v.veil(d.Span.Start, &d)
	}
	d.Generation += lift + ranges.Generation(v.Version) // Or the client would keep the span of an earlier grant.
	r.Desc = &d
	return &r
}

// Hint returns the route for the refusal of a request that was sent to some range, or nil. Of that range the client takes only the leader:
// it may keep it under another start, by which it must go on asking.
func (v View) Hint(r ranges.Route, key string, sentTo ranges.RangeID) *ranges.Route {
	hint := v.route(r, key)
	if hint != nil && hint.Desc.ID == sentTo {
		hint.Desc.Generation = 1
	}
	return hint
}

// Routes answers a lookup of key. from returns the true routes from a key on. A client insists if its own have led it astray,
// and then gets one that begins just below the key, unless its range begins later than that.
func (v View) Routes(asked string, limit int, insists bool, from func(key string) []ranges.Route) (shown []ranges.Route) {
	key, veiled := v.unveil(asked)
	gaps, first := v.Readable.Complement(), sync.OnceValue(func() []ranges.Route { return from("") })
	for at, more := key, true; more && len(shown) < limit; {
		var next []ranges.Route
		if i := slices.IndexFunc(gaps, func(gap ranges.Span) bool { return gap.Contains([]byte(at)) }); i < 0 {
			next = v.run(from(at), at, limit-len(shown))
		} else if len(first()) > 0 { // Any nodes will do, if they say nothing of the key.
			d := *first()[0].Desc
			d.ID, d.Span, d.Generation = foreign, gaps[i], ranges.Generation(v.Version+1)
			next = []ranges.Route{{Desc: &d}}
		}
		if len(next) == 0 {
			break
		}
		end := next[len(next)-1].Desc.Span.End
		shown, at, more = append(shown, next...), end, end > at
	}
	if len(shown) == 0 || !shown[0].Desc.Span.Contains([]byte(key)) {
		return nil
	}
	switch d := shown[0].Desc; {
	case veiled == d.ID:
		d.Span.Start = asked // The client's entry still holds, and takes the news.
	case !insists && veiled == 0, key == d.Span.Start && veiled == 0:
	case d.ID == foreign:
		d.Span.Start = key
	default:
		// No veil fits just below a key that ends in zero, and a route that began at the key could never be shadowed.
		if stem := strings.TrimRight(key, "\x00"); stem != "" {
			d.Span.Start = max(v.veil(stem, d), d.Span.Start)
		}
	}
	return shown
}

// run returns what the client may know of some adjacent routes, up to the first that ends in foreign keys.
func (v View) run(routes []ranges.Route, from string, limit int) (shown []ranges.Route) {
	for _, r := range routes[:min(len(routes), limit)] {
		route := v.route(r, from)
		if route == nil {
			break
		}
		shown = append(shown, *route)
		if !v.Readable.Contains(route.Desc.Span.End) {
			break
		}
	}
	return shown
}
