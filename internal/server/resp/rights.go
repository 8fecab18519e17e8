package resp

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

// This file keeps a Limited connection to its keys. A command is judged as it is built, which within a transaction is at EXEC.
// A program takes the rights along, and its Keys judge every step, whether or not it has declared the key.

const noPerm = "NOPERM"

// A reach says which keys a command may use, and how.
type reach uint8

const (
	unlisted      reach = iota // It is refused.
	noKeys                     // It concerns only the connection.
	readsKeys                  // Those of command.keys.
	writesKeys                 // Likewise.
	storesInFirst              // It writes the first, and reads the others.
	runsProgram                // It may read those, and its steps show which it writes.
	readsSpan                  // All of its scan, or it is refused.
	writesSpan                 // Likewise.
	readsOwn                   // Only that part of its scan which it may.
	writesOwn                  // Likewise.
	writesChannel              // Its first argument. See checkChannels.
	readsChannels
	readsPatterns
)

// reaches has every command that a Limited connection may send. TestEveryCommandKeepsToItsRights fails for one that is not decided on.
var reaches = func() map[string]reach {
	byName := map[string]reach{}
	for r, names := range map[reach]string{
		noKeys: "auth hello quit ping echo select client cluster command config info multi exec discard unwatch time script unsubscribe punsubscribe",
		readsKeys: "get mget exists strlen type getrange ttl pttl expiretime pexpiretime watch " +
			"hget hmget hexists hstrlen hlen hkeys hvals hgetall hrandfield hscan llen lindex lrange lpos scard sismember smismember srandmember sscan smembers " +
			"sinter sunion sdiff sintercard zcard zscore zmscore zrank zrevrank zrandmember zscan zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex " +
			"zrevrangebylex zcount zlexcount zunion zinter zdiff zintercard xlen xrange xrevrange xread xinfo",
		writesKeys: "set setnx mset del unlink delifeq getset getdel append incr decr incrby decrby msetnx incrbyfloat rename renamenx " +
			"setex psetex getex expire pexpire expireat pexpireat persist " +
			"hset hmset hsetnx hincrby hincrbyfloat hdel lpush rpush lpushx rpushx lpop rpop lmpop lmove rpoplpush lset linsert lrem ltrim blpop brpop bzpopmin " +
			"bzpopmax blmpop bzmpop brpoplpush blmove sadd srem spop smove zadd zincrby zrem zpopmin zpopmax zmpop zremrangebyrank zremrangebyscore zremrangebylex " +
			"xadd xtrim xdel",
		storesInFirst: "sinterstore sunionstore sdiffstore zrangestore zunionstore zinterstore zdiffstore",
		runsProgram:   "eval eval_ro evalsha evalsha_ro",
		writesChannel: "publish",
		readsChannels: "subscribe",
		readsPatterns: "psubscribe",
		readsSpan:     "range",
		writesSpan:    "delrange",
		readsOwn:      "scan keys dbsize",
		writesOwn:     "flushdb flushall",
	} {
		for name := range strings.FieldsSeq(names) {
			byName[name] = r
		}
	}
	return byName
}()

// A holder is who a connection has shown itself to be.
type holder struct {
	credential string // For the log.
	name       string // Of its grant.
	limited    bool

	rights *rights.Rights // The last that awaitRights has found.
	unsure bool           // Its latest call found none.
}

// admit gives the connection what an Authenticator has answered.
func (c *conn) admit(access Access) {
	c.access, c.holder.limited = min(access, ReadWrite), access == Limited
}

// awaitRights returns those of a Limited connection, as they are now, or nil if the node cannot tell. One that has just woken
// soon can, and few libraries would try again. A connection that has waited in vain does not wait again.
func (c *conn) awaitRights() *rights.Rights {
	r := c.server.Rights(c.holder.name)
	if r == nil && !c.holder.unsure {
		c.pipe.pause()
		for began := time.Now(); r == nil && time.Since(began) < c.server.budget/2; r = c.server.Rights(c.holder.name) {
			time.Sleep(roomRecheck / 5)
		}
		c.pipe.resume()
	}
	c.holder.rights, c.holder.unsure = cmp.Or(r, c.holder.rights), r == nil
	return r
}

// rights returns those by which the latest command was judged.
func (c *conn) rights() *rights.Rights {
	if c.holder.rights != nil {
		return c.holder.rights
	}
	return c.server.rightsOf(c.holder.name)
}

func (s *server) rightsOf(name string) *rights.Rights {
	if r := s.Rights(name); r != nil {
		return r
	}
	return &rights.Rights{Name: name}
}

func denying(err error) *command { return refusing(noPerm + " " + err.Error()) }

// checkVerb refuses what a Limited connection may not send, whatever its keys.
func (c *conn) checkVerb(v *verb, args [][]byte) error {
	switch {
	case reaches[v.name] == unlisted:
		return c.rights().Deny("use '" + v.name + "'")
	case v.name == "script" && is(args[0], "FLUSH"):
		return c.rights().Deny("flush the scripts, which all clients share")
	}
	return nil
}

// buildWithinRights is verb.build. An interpreter has no connection, and calls checkCall.
func (c *conn) buildWithinRights(v *verb, args [][]byte) *command {
	if c == nil || !c.holder.limited {
		return v.build(c, args)
	}
	reach := reaches[v.name]
	if reach <= noKeys {
		if err := c.checkVerb(v, args); err != nil {
			return denying(err)
		}
		return v.build(c, args)
	}
	r := c.awaitRights()
	if r == nil {
		return refusing(tryAgain + " " + rights.NotYetKnown)
	} else if len(r.Readable) == 0 { // So no program takes rights along before the cluster has grants, when its leader might not know them.
		return denying(r.Deny("use '" + v.name + "'"))
	}
	if err := checkChannels(reach, args, r); err != nil { // A subscription begins as it is built.
		return denying(err)
	}
	cmd := v.build(c, args)
	if err := confine(cmd, reach, r); err != nil {
		return denying(err)
	}
	return cmd
}

// checkChannels judges a channel as a key of that name, and a pattern by the prefix that all of its channels have.
func checkChannels(reach reach, args [][]byte, r *rights.Rights) (err error) {
	for i := 0; i < len(args) && err == nil; i++ {
		switch reach {
		case writesChannel:
			return r.CheckKey(rights.Write, args[0])
		case readsChannels:
			err = r.CheckKey(rights.Read, args[i])
		case readsPatterns:
			start, end := pattern(args[i]).span()
			err = r.CheckSpan(rights.Read, start, end)
		default:
			return nil
		}
	}
	return err
}

// mayHear reports whether a subscriber still has the right to a channel.
func (s *subscriber) mayHear(channel []byte) bool {
	who := s.holder.Load()
	return !who.limited || s.pipe.server.rightsOf(who.name).CheckKey(rights.Read, channel) == nil
}

// checkAgain judges a command that has been blocked.
func (c *conn) checkAgain(cmd *command) error {
	if !c.holder.limited || c.awaitRights() == nil { // Then its next run is refused for now.
		return nil
	}
	return confine(cmd, reaches[cmd.atom.call.verb.name], c.rights())
}

func confine(cmd *command, reach reach, r *rights.Rights) (err error) {
	use := rights.Use(reach == writesKeys || reach == storesInFirst || reach == writesSpan || reach == writesOwn)
	switch s := cmd.scan; {
	case reach == writesChannel: // Its key is that of the log.
	case s == nil:
		cmd.hasKey(func(key []byte) bool {
			err, use = r.CheckKey(use, key), use && reach != storesInFirst
			return err != nil
		})
	case reach == readsOwn || reach == writesOwn:
		s.only = r.Spans(use)
	default:
		err = r.CheckSpan(use, s.start, s.end)
	}
	return err
}

// scanWithin has do carry out that part of a forward Scan which lies first within only. The answer resumes at the next.
func scanWithin(only ranges.Spans, req wire.Request, do func(wire.Request) (wire.Response, error)) (wire.Response, error) {
	parts := only.Within(ranges.Span{Start: string(req.Key), End: string(req.End)})
	if len(parts) == 0 {
		return wire.Response{}, nil
	}
	req.Key, req.End = []byte(parts[0].Start), []byte(parts[0].End)
	r, err := do(req)
	if err == nil && r.Code == wire.OK && len(r.Resume) == 0 && len(parts) > 1 {
		r.Resume = []byte(parts[1].Start)
	}
	return r, err
}

// withRights begins the code of a Limited connection's program. No Access has this value.
const withRights = 0x7f

// confined returns the code of a program as this connection may send it.
func (c *conn) confined(code []byte) []byte {
	if !c.holder.limited {
		return code
	}
	return append(c.rights().Append([]byte{withRights}), code...)
}

// takeRights gives keys any rights that begin code, and returns the rest.
func takeRights(code []byte, keys *program.Keys) []byte {
	if len(code) == 0 || code[0] != withRights {
		return code
	}
	r := codec.NewReader(code[1:])
	keys.Rights = rights.Decode(r)
	return r.Rest()
}

// checkCall refuses a script the commands that its connection could not send.
func (in *interpreter) checkCall(name string, args [][]byte, built *command) error {
	r := in.keys.Rights
	if r == nil {
		return nil
	} else if reaches[name] == unlisted {
		return r.Deny("use '" + name + "'")
	}
	return cmp.Or(checkChannels(reaches[name], args, r), confine(built, reaches[name], r))
}

// denialOf returns the reply of a program that err has ended, if that is for lack of a right. Such a one changes nothing.
func denialOf(err error) (reply []byte, denied bool) {
	if why, denied := errors.AsType[rights.Denial](err); denied {
		return appendError(nil, noPerm+" "+why.Error()), true
	}
	return nil, false
}

// logDeletion says who is about to delete a span of keys. It refuses a deletion that would go unlogged.
func (c *conn) logDeletion(v *verb, cmd *command) {
	s := cmd.scan
	if c.server.Audit == nil || cmd.failed != "" || !s.covers(s.start) {
		return
	}
	c.pipe.pause()
	defer c.pipe.resume()
	if !c.server.Audit(c.server.budget/2, c.holder.credential, "a client deletes many keys", "from", c.raw.RemoteAddr().String(),
		"command", v.name, "start", rights.Logged(s.start), "end", rights.Logged(s.end)) {
		cmd.fail(tryAgain, "the node's log has no room for more of this credential's deletions")
	}
}
