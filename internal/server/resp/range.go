package resp

import (
	"bytes"
	"errors"
	"math"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/routing/together"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// A scan is the state of a command that reads a span of keys: RANGE, SCAN, KEYS or DBSIZE.
type scan struct {
	start, end []byte // An empty end is no bound.
	limit      int    // The most keys to read.
	reverse    bool
	only       *ranges.Spans // Unless it is nil, pipeline.call passes over all other keys.
	warrant    *warrant

	pattern pattern // Picks the keys that SCAN and KEYS return.
	ofType  string  // And if it is not empty, only those of which TYPE says this.
	cursor  uint64  // The cursor that SCAN was given, and once it has finished, the one that it returns.

	read  int      // Keys so far.
	items int      // Strings in pages.
	pages [][]byte // Encoded.
}

func (s *scan) covers(key []byte) bool {
	return bytes.Compare(s.start, key) <= 0 && (len(s.end) == 0 || bytes.Compare(key, s.end) < 0)
}

// pageFrom returns the request for the page that begins at a key, or in reverse, before it.
func (s *scan) pageFrom(key []byte) wire.Request {
	if s.reverse {
		req := wire.ScanBack(s.start, key)
		req.Limit, req.Options.Flags = uint32(s.limit-s.read), wire.Reverse|wire.PastGate
		return req
	}
	return wire.Request{Op: wire.Scan, Key: key, End: s.end, Limit: uint32(s.limit - s.read)}
}

// goesOn reports whether the span has more keys after a page.
func (s *scan) goesOn(page *wire.Response) bool { return len(page.Resume) > 0 && s.covers(page.Resume) }

func buildRange(c *conn, args [][]byte) *command {
	s, options := &scan{start: args[0], end: args[1], limit: math.MaxInt32}, args[2:]
	if n := len(options); n%2 == 1 && is(options[0], "REV") {
		s.reverse, options = true, options[1:]
	} else if n == 3 && is(options[2], "REV") {
		s.reverse, options = true, options[:2]
	}
	if len(options) > 0 {
		if len(options) != 2 || !is(options[0], "LIMIT") {
			return refusing(errSyntax + ": RANGE start end [REV] [LIMIT n]")
		}
		limit, ok := numeral.ParseInt(options[1])
		if !ok || limit < 0 {
			return refusing(errNoInteger)
		}
		s.limit = int(min(limit, math.MaxInt32))
	}
	switch {
	case max(len(s.start), len(s.end)) > wire.MaxBoundBytes:
		return refusing(errLongKey)
	case s.limit == 0 || !s.covers(s.start):
		return replying(appendArray(nil, 0))
	}
	return &command{op: wire.Scan, shape: pairList, scan: s}
}

// startScan must be called without the lock.
func (p *pipeline) startScan(c *command) {
	if c.scan.reverse {
		p.startPage(c, c.scan.end)
	} else if c.shape == pairList {
		p.startPage(c, c.scan.start)
	} else {
		go p.walk(c)
	}
}

// startPage asks for the next page of a RANGE.
func (p *pipeline) startPage(c *command, from []byte) {
	s := c.scan
	take := func(r wire.Response, err error) {
		// Until the scan finishes, only its one outstanding request touches these.
		page := encodePage(r.Pairs, c.resp3)
		s.pages, s.read, s.items = append(s.pages, page), s.read+len(r.Pairs), s.items+2*len(r.Pairs)
		p.mu.Lock()
		more := c.note(&r, err) && p.makeRoom(c, len(page)) && s.read < s.limit && s.goesOn(&r)
		if more && clock.Now() >= c.deadline {
			c.fail(tryAgain, "time ran out; a scan with a LIMIT, or of fewer ranges, takes less")
		} else if more {
			p.mu.Unlock()
			p.startPage(c, r.Resume)
			return
		}
		p.values.See(c.replySize)
		if c.failed != "" {
			s.pages = nil
		}
		p.requestEnded(c)
	}
	if r, lapsed, err := p.lapse(s); lapsed {
		take(r, err)
	} else {
		p.server.Backend.StartFor(p.party(), s.pageFrom(from), c.timeLeft(), take)
	}
}

// everything is the least span that counts as all keys. Besides open ends, people write bounds such as "\x00", "~" and "zzz" for that.
var everything = ranges.Span{Start: "0", End: "z"}

func buildDelRange(c *conn, args [][]byte) *command {
	if max(len(args[0]), len(args[1])) > wire.MaxBoundBytes {
		return refusing(errLongKey)
	}
	cmd := &command{op: wire.Commit, shape: deletion, scan: &scan{start: args[0], end: args[1]}}
	if (ranges.Spans{{Start: string(args[0]), End: string(args[1])}}).Covers(everything) && !c.holder.limited { // No grant is that wide.
		return c.asFlush(cmd)
	}
	return cmd
}

func buildFlush(c *conn, args [][]byte) *command {
	if len(args) > 0 && !is(args[0], "SYNC") && !is(args[0], "ASYNC") {
		return refusing(errSyntax)
	}
	return c.asFlush(&command{op: wire.Commit, shape: deletion, scan: new(scan), text: []byte(okReply)})
}

// asFlush refuses a deletion, unless the operator allows those of all keys.
func (c *conn) asFlush(cmd *command) *command {
	if allowed, err := c.allowsFlush(); err != nil {
		cmd.fail(tryAgain, "the setting allow-flush cannot be read: "+router.Reason(err))
	} else if !allowed {
		return refusing("ERR this would delete every key of the cluster, and is refused until an operator has run `drover set allow-flush true`")
	}
	return cmd
}

// allowsFlush reads the setting itself, since the node's copy may be from before the operator's last word.
func (c *conn) allowsFlush() (bool, error) {
	stored, err := c.askSystem(wire.Request{Op: wire.Get, Key: []byte(coordinator.MemberListKey)}, c.server.budget)
	if err != nil || stored.Code == wire.No {
		return false, err
	}
	members, err := membership.Decode(stored.Value)
	return err == nil && members.Settings().AllowFlush, err
}

// deleteRange is run by the reader, so that no later command can meet it. It goes on for as long as each page succeeds in time, and its client waits.
func (p *pipeline) deleteRange(c *command) {
	p.pause()
	defer p.resume()
	deleted, err := together.DeleteRange(c.scan.start, c.scan.end, func(req wire.Request) (wire.Response, error) {
		if req.Op != wire.Get && !p.isAwaited(c) {
			return wire.Response{}, errUnwanted
		}
		if req.Op != wire.Scan {
			req.Options.Flags |= wire.PastGate
		}
		r, err := p.call(req, &command{scan: c.scan, deadline: clock.Now().Add(p.server.budget)})
		if errors.Is(err, router.ErrNotApplied) {
			return r, err // The deletion may go on.
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if err != nil && req.Op != wire.Commit {
			c.fail(tryAgain, router.Reason(err))
		} else if err != nil || r.Code != wire.No && (r.Code != wire.OK || req.Op == wire.Commit) {
			c.note(&r, err)
		}
		if c.failed != "" {
			return r, errUnwanted
		}
		return r, nil
	})
	p.mu.Lock()
	if err != nil {
		c.fail(tryAgain, router.Reason(err))
	}
	if c.text == nil {
		c.text = appendInt(nil, deleted)
	}
	p.requestEnded(c)
}

// isAwaited fails a deletion whose client has left. It could delete what that writes next.
func (p *pipeline) isAwaited(c *command) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closing() {
		c.fail(tryAgain, "the connection is closing")
	}
	return c.failed == ""
}
