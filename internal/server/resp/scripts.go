package resp

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/numeral"
	"github.com/drover-kv/drover/internal/server/script"
)

const (
	errNotFromScript = "ERR This Redis command is not allowed from script"

	// A process keeps the scripts that it has used since it last used this many bytes of others: compiled, which takes some thirty times that, and as source.
	maxCompiledBytes, maxSourceBytes = 128 << 10, 2 << 20

	shortScriptBytes = 4 << 10
)

type compiled struct {
	*script.Script
	source []byte
}

// recent has scripts by their names, and forgets those that have not been used for longest.
type recent struct {
	most            int // Bytes of latest.
	latest, earlier map[string]compiled
	bytes           int
}

func (r *recent) find(name string) (s compiled, found bool) {
	if s, found := r.latest[name]; found {
		return s, true
	}
	s, found = r.earlier[name]
	if found {
		r.put(name, s)
	}
	return s, found
}

func (r *recent) put(name string, s compiled) {
	const entryBytes = 128
	if r.latest == nil || r.bytes > r.most {
		r.latest, r.earlier, r.bytes = map[string]compiled{}, r.latest, 0
	}
	if _, found := r.latest[name]; !found {
		r.latest[name], r.bytes = s, r.bytes+entryBytes+len(s.source)
	}
}

// A scriptCache is safe for concurrent use.
type scriptCache struct {
	mu                sync.Mutex
	compiled, sources recent
}

// scripts serves both the Redis port and the programs that other nodes send.
var scripts = scriptCache{compiled: recent{most: maxCompiledBytes}, sources: recent{most: maxSourceBytes}}

// find may return only the source.
func (sc *scriptCache) find(name string) (s compiled, found bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	s, found = sc.sources.find(name)
	if s, found := sc.compiled.find(name); found {
		return s, true
	}
	return s, found
}

// Only so many long and short scripts are compiled at once, by the whole process. A short one never waits for a long one.
var compilingLong, compilingShort = make(chan struct{}, 1), make(chan struct{}, 2)

// load returns the script with this source, and its name. It calls await to take a slot, if it needs one. The error is that one's, or a refusal.
func (sc *scriptCache) load(source []byte, await func(slots chan<- struct{}) error) (s compiled, name string, err error) {
	name = script.Name(source)
	if s, _ := sc.find(name); s.Script != nil {
		return s, name, nil
	}
	slots := compilingShort
	if len(source) > shortScriptBytes {
		slots = compilingLong
	}
	if err := await(slots); err != nil {
		return s, "", err
	}
	defer func() { <-slots }()
	if s, _ := sc.find(name); s.Script != nil { // Many clients bring a new script at once.
		return s, name, nil
	}
	s.Script, err = script.Compile(string(source))
	if err != nil {
		return s, "", refusal("ERR Error compiling script (new function): " + err.Error())
	}
	s.source = bytes.Clone(source)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.compiled.put(name, s)
	sc.sources.put(name, compiled{source: s.source})
	return s, name, nil
}

func (sc *scriptCache) flush() {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.compiled, sc.sources = recent{most: maxCompiledBytes}, recent{most: maxSourceBytes}
}

// await has the reader take one of some slots, unless it has spent too long on this command.
func (c *conn) await(slots chan<- struct{}) error {
	c.pipe.pause()
	defer c.pipe.resume()
	if c.buildBy == 0 {
		c.buildBy = clock.Now().Add(c.server.budget / 2)
	}
	if left := c.buildBy.Sub(clock.Now()); left > 0 {
		select {
		case slots <- struct{}{}:
			return nil
		case <-time.After(left):
		}
	}
	return refusal(tryAgain + " the node has too many new scripts")
}

// buildEval is also called without a connection, by an interpreter, which compiles the script itself.
func buildEval(c *conn, args [][]byte) *command {
	n, ok := numeral.ParseInt(args[1])
	switch {
	case !ok:
		return refusing(errNoInteger)
	case n < 0 || n > int64(len(args)-2):
		return refusing("ERR Number of keys can't be negative, or greater than number of args")
	}
	if c != nil {
		if _, _, err := scripts.load(args[0], c.await); err != nil {
			return refusingUnlikeRedis(err.Error()) // Our compiler's faults are not all Redis's.
		}
	}
	return programOn(1)(nil, args[2:2+n])
}

// evalByName builds EVALSHA as the command with this name, which takes the source.
func evalByName(verb string) func(*conn, [][]byte) *command {
	return func(c *conn, args [][]byte) *command {
		source, err := c.findScript(args[0], sharedScriptWait)
		if err != nil {
			return refusing(err.Error())
		}
		if !c.pipe.reserve(len(source), true) { // As if the client had sent it.
			return refusing(string(errNoMemory))
		}
		c.reserved += len(source)
		return verbs[verb].buildChecked(c, append([][]byte{source}, args[1:]...))
	}
}

func evalWith(access Access) routine {
	return func(in *interpreter, args [][]byte) ([]byte, error) {
		s, _, err := scripts.load(args[0], func(slots chan<- struct{}) error {
			if err := in.meter.Compile(len(args[0])); err != nil {
				return err
			}
			return in.keys.Await(slots)
		})
		if _, isFaulty := err.(refusal); isFaulty {
			return appendError(nil, err.Error()), nil
		} else if err != nil {
			return nil, err
		}
		n, _ := numeral.ParseInt(args[1])
		within := &interpreter{keys: in.keys, meter: in.meter, census: in.census, outbox: in.outbox, access: min(access, in.access), inScript: true}
		if s.ReadOnly {
			within.access = min(within.access, ReadOnly)
		}
		reply, err := s.Run(script.Env{Keys: args[2 : 2+n], Args: args[2+n:], RESP3: in.resp3, Meter: in.meter, Lacks: within.lack, Call: func(args [][]byte) ([]byte, error) {
			if isScript(args[0]) {
				return appendError(nil, errNotFromScript), nil
			} else if slices.ContainsFunc(args, func(arg []byte) bool { return len(arg) > wire.MaxValueBytes }) {
				return nil, unlikeRedis(strings.TrimPrefix(string(errLongValue), "ERR "))
			}
			return within.do(args)
		}})
		if within.isCutShort(reply) {
			return nil, unlikeRedisBy(reply)
		}
		return reply, err
	}
}
