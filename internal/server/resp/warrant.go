package resp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// A warrant is what let a command on a span of keys begin. Such a one can run for hours, so each of its pages is judged again.
// It is immutable, and any goroutine may use it.
type warrant struct {
	needs   Access
	recheck func() Access // Of the password, if there is one.

	limited bool
	name    string
	use     rights.Use
	spans   ranges.Spans // All that a limited one uses.
}

// warrantFor takes a command that has been confined to the connection's rights.
func (c *conn) warrantFor(v *verb, s *scan) *warrant {
	w := &warrant{needs: v.access, limited: c.holder.limited, name: c.holder.name, use: v.access == ReadWrite}
	if c.password != nil {
		w.recheck = c.password.recheck
	}
	if span := (ranges.Span{Start: string(s.start), End: string(s.end)}); s.only != nil {
		w.spans = s.only.Within(span)
	} else if w.limited {
		w.spans = ranges.Spans{span}
	}
	return w
}

var (
	errRightsUnknown = fmt.Errorf("%w: %w", router.ErrNotApplied, errors.New(rights.NotYetKnown))
	errConnClosed    = fmt.Errorf("%w: the connection has been closed", router.ErrNotApplied)
)

// lapse returns what takes the place of the answer to s's next request, if that may not be sent.
func (p *pipeline) lapse(s *scan) (_ wire.Response, lapsed bool, _ error) {
	w := s.warrant
	if w == nil {
		return wire.Response{}, false, nil
	} else if p.account.Closed() { // So it is when its certificate ends.
		return wire.Response{}, true, errConnClosed
	}
	if w.recheck != nil {
		if now := w.recheck(); now < w.needs || now == Limited && !w.limited {
			return wire.Response{Code: wire.Denied, Detail: "this connection's password has been withdrawn or changed"}, true, nil
		}
	}
	if !w.limited {
		return wire.Response{}, false, nil
	}
	r := p.server.Rights(w.name)
	if r == nil {
		return wire.Response{}, true, errRightsUnknown
	} else if slices.ContainsFunc(w.spans, func(s ranges.Span) bool { return !r.Spans(w.use).Covers(s) }) {
		return wire.Response{Code: wire.Denied, Detail: r.Deny(fmt.Sprintf("%v all of those keys any more", w.use)).Error()}, true, nil
	}
	return wire.Response{}, false, nil
}
