package resp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/numeral"
	"github.com/drover-kv/drover/internal/server/script"
)

// This file has SCRIPT. It keeps loaded scripts in the system range, since a load balancer may take their EVALSHA to any node.
// The key of each is script/NAME/LENGTH, so that the keys alone show what all take.

const (
	sharedPrefix = "script/"

	// The system range must stay small. Nodes that load at the same moment can pass these by a script each.
	maxLoadedScripts, maxLoadedBytes = 10_000, 64 << 20

	// If an EVALSHA cannot read its script within this time, it gets NOSCRIPT, on which libraries send the source.
	sharedScriptWait = 500 * time.Millisecond

	scriptsAway    = "the loaded scripts cannot be read just now"
	errNoScript    = refusal("NOSCRIPT No matching script. Please use EVAL.")
	errScriptsAway = errNoScript + " (" + scriptsAway + ")"
	errLacksScript = "EXECABORT Transaction discarded because one of its scripts is not loaded."
	errPartFlushed = refusal(unknown + " some of the scripts may have been removed; send SCRIPT FLUSH again")
	errManyScripts = refusal("ERR the cluster keeps at most 10000 loaded scripts, of 64 MiB in all; SCRIPT FLUSH removes them")
)

// storing holds a token while the process stores a script.
var storing = make(chan struct{}, 1)

// slotOf returns where 0.3.0 has stored a script, unless another took its place.
func slotOf(name string) []byte {
	return fmt.Append([]byte(sharedPrefix), crc32.ChecksumIEEE([]byte(name))%1024)
}

func scanOf(prefix string, limit uint32, flags wire.Flags) wire.Request {
	return wire.Request{Op: wire.Scan, Key: []byte(prefix), End: []byte(prefix + "~"), Limit: limit, Options: wire.Options{Flags: flags}}
}

// askSystem has the reader wait for a request to the system range.
func (c *conn) askSystem(req wire.Request, wait time.Duration) (wire.Response, error) {
	c.pipe.pause()
	defer c.pipe.resume()
	return c.callSystem(req, wait)
}

// callSystem makes a request for the command that is being read. The node may stand still between any two of those.
func (c *conn) callSystem(req wire.Request, wait time.Duration) (wire.Response, error) {
	if req.Op.Writes() && c.pipe.outwaited(c.pipe.offset.Load()) {
		return wire.Response{}, errBehindPause
	}
	return c.server.callSystem(c.pipe.party(), req, wait)
}

// callSystem returns an error unless the answer is OK or No.
func (s *server) callSystem(party admission.Party, req wire.Request, wait time.Duration) (wire.Response, error) {
	req.Range = ranges.SystemRange
	r, err := s.call(party, req, wait)
	if err == nil && r.Code != wire.OK && r.Code != wire.No {
		err = errors.New(r.Detail)
	}
	return r, err
}

// findScript returns the source of a script, or a refusal.
func (c *conn) findScript(arg []byte, wait time.Duration) ([]byte, error) {
	name := string(lower(arg))
	if s, found := scripts.find(name); found {
		return s.source, nil
	} else if source, found := c.server.unstored.find(name); found {
		return source, nil
	} else if len(name) != len(script.Name("")) {
		return nil, errNoScript
	} else if wait == 0 {
		return nil, errScriptsAway
	}
	r, err := c.askSystem(scanOf(sharedPrefix+name+"/", 1, 0), wait)
	if len(r.Pairs) > 0 {
		return r.Pairs[0].Value, nil
	} else if err == nil {
		r, err = c.askSystem(wire.Request{Op: wire.Get, Key: slotOf(name)}, wait)
	}
	if err != nil {
		return nil, errScriptsAway
	} else if r.Code == wire.No || script.Name(r.Value) != name {
		return nil, errNoScript
	}
	return r.Value, nil
}

// A shelf is one caller's way to the stored scripts.
type shelf struct {
	*server
	ask   func(req wire.Request, wait time.Duration) (wire.Response, error) // As callSystem.
	await func(slots chan<- struct{}) error
}

func (c *conn) shelf() shelf { return shelf{c.server, c.askSystem, c.await} }

// ownShelf is for work that no client waits for.
func (s *server) ownShelf() shelf {
	ask := func(req wire.Request, wait time.Duration) (wire.Response, error) { return s.callSystem(0, req, wait) }
	return shelf{s, ask, func(slots chan<- struct{}) error {
		select {
		case slots <- struct{}{}:
			return nil
		default:
			return errors.New("a client is loading a script")
		}
	}}
}

// keys returns those of all stored scripts.
func (s shelf) keys() (keys [][]byte, _ error) {
	for req := scanOf(sharedPrefix, maxLoadedScripts, wire.KeysOnly); bytes.HasPrefix(req.Key, []byte(sharedPrefix)); {
		page, err := s.ask(req, s.budget)
		if err != nil {
			return nil, err
		}
		for _, pair := range page.Pairs {
			keys = append(keys, pair.Key)
		}
		req.Key = page.Resume
	}
	return keys, nil
}

func putOf(source []byte) wire.Request {
	return wire.Request{Op: wire.Put, Key: fmt.Appendf(nil, "%s%s/%d", sharedPrefix, script.Name(source), len(source)), Value: source}
}

func (s shelf) store(source []byte) error {
	put := putOf(source)
	if r, err := s.ask(wire.Request{Op: wire.Get, Key: put.Key}, s.budget); err != nil || r.Code == wire.OK {
		return err
	} else if err := s.await(storing); err != nil {
		return err
	}
	defer func() { <-storing }()
	keys, err := s.keys()
	total := int64(len(source))
	for _, key := range keys {
		_, digits, _ := bytes.Cut(key[len(sharedPrefix):], []byte("/"))
		length, _ := numeral.ParseInt(digits)
		total += length
	}
	if err != nil || len(keys) >= maxLoadedScripts || total > maxLoadedBytes {
		return cmp.Or[error](err, errManyScripts)
	}
	_, err = s.ask(put, s.budget)
	return err
}

func (c *conn) flushScripts() error {
	c.pipe.pause()
	defer c.pipe.resume()
	stored := shelf{server: c.server, ask: c.callSystem}
	err := c.server.unstored.flush(c.server.budget/2, func() error { return stored.flush(c.ctx) })
	if err == nil || err == errPartFlushed {
		scripts.flush()
	}
	return err
}

// flush calls ask from several goroutines. After any error but errPartFlushed it has removed nothing.
func (s shelf) flush(ctx context.Context) error {
	const atOnce = 64
	keys, err := s.keys()
	deletes, failed := errgroup.WithContext(ctx)
	deletes.SetLimit(atOnce)
	var mayHaveApplied atomic.Bool
	for _, key := range keys {
		deletes.Go(func() error {
			if err := failed.Err(); err != nil {
				return err
			}
			_, err := s.ask(wire.Request{Op: wire.Delete, Key: key}, s.budget)
			if err != errBehindPause && !errors.Is(err, router.ErrNotApplied) {
				mayHaveApplied.Store(true)
			}
			return err
		})
	}
	err = cmp.Or(err, deletes.Wait())
	if err != nil && mayHaveApplied.Load() {
		return errPartFlushed
	}
	return err
}

func (c *conn) script(args [][]byte) *command {
	if !c.server.joined() {
		return refusing(errNoCluster)
	}
	reply, err := c.replyToScript(args)
	if _, isRefusal := err.(refusal); isRefusal {
		return refusing(err.Error())
	} else if err != nil { // Each subcommand is safe to repeat.
		return refusing(tryAgain + " " + router.Reason(err))
	}
	return replying(reply)
}

func (c *conn) replyToScript(args [][]byte) ([]byte, error) {
	switch why := c.pipe.readerRefusal(); {
	case c.access == ReadWrite && (is(args[0], "LOAD") || is(args[0], "FLUSH")) && why != "":
		return nil, refusal(tryAgain + " " + why)
	case is(args[0], "LOAD") && len(args) == 2:
		s, name, err := scripts.load(args[1], c.await)
		if err == nil && c.access == ReadWrite {
			err = c.shelf().store(s.source)
			if _, isRefusal := err.(refusal); err != nil && !isRefusal {
				err = c.server.unstored.add(name, s.source)
			}
		}
		return appendBulk(nil, name), err
	case is(args[0], "EXISTS") && len(args) > 1:
		// One that cannot be read counts as missing, as it does for EVALSHA, so that its client loads it.
		reply, wait := appendArray(nil, len(args)-1), c.server.budget
		for _, name := range args[1:] {
			_, err := c.findScript(name, wait)
			if err == errScriptsAway {
				wait = 0
			}
			reply = appendInt(reply, map[bool]int64{true: 1}[err == nil])
		}
		return reply, nil
	case is(args[0], "FLUSH") && c.access == ReadWrite:
		return []byte(okReply), c.flushScripts()
	case is(args[0], "FLUSH"):
		return nil, refusal(errReadOnly)
	}
	return nil, refusal("ERR unknown subcommand: SCRIPT takes LOAD, EXISTS and FLUSH")
}
