package resp

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// maxKeptBytes bounds what a connection has queued and watched, as the parser counts it. It must leave the pipeline room for EXEC.
	maxKeptBytes = maxPipelineBytes - 2<<20
	maxWatched   = 1 << 13

	queuedReply = "+QUEUED\r\n"

	errLongTransaction = "ERR the transaction is too long"
	errDiscarded       = "EXECABORT Transaction discarded because of previous errors."
	discardedFor       = "EXECABORT Transaction discarded because of: "
)

// A transaction is what a connection has sent since MULTI.
type transaction struct {
	queued  []queued
	held    int    // Bytes reserved for those.
	refusal string // Once a command has been refused, the reply to EXEC.

	quirk     quirk // Of its MULTI.
	pipelined bool  // Its client may not be waiting for each reply.
}

type queued struct {
	verb *verb
	args [][]byte
}

// queues reports whether a command waits for EXEC. The others are carried out at once, as in Redis.
func (*transaction) queues(v *verb) bool {
	return !slices.Contains([]string{"exec", "discard", "multi", "watch", "quit"}, v.name)
}

// spansKeys has the commands that go through a span of keys, which no transaction can do at one instant.
var spansKeys = []string{"range", "scan", "keys", "dbsize", "delrange", "flushdb", "flushall"}

// queue takes a command that its client may send, and that has the right number of arguments.
func (c *conn) queue(v *verb, args [][]byte) *command {
	switch t := c.transaction; {
	case slices.Contains(spansKeys, v.name) || slices.Contains(subscribing, v.name) || v.name == "script" || v.name == "pubsub":
		return refusingUnlikeRedis(fmt.Sprintf("ERR '%s' cannot be part of a transaction", v.name))
	case c.server.Auth != nil && logsIn(v, args): // All of a transaction is one credential's.
		return refusingUnlikeRedis(noPerm + " no login can be part of a transaction")
	case v.name == "client" && is(args[0], "LIST"): // EXEC would make all of their long replies at once.
		return refusingUnlikeRedis("ERR 'client list' cannot be part of a transaction")
	case v.name == "select" && string(args[0]) != "0": // The commands behind it are not meant for this database.
		t.refusal = cmp.Or(t.refusal, "EXECABORT Drover has only database 0")
	case c.kept()+c.reserved > maxKeptBytes:
		return refusingUnlikeRedis(errLongTransaction)
	case t.refusal == "":
		t.queued, t.held, c.reserved = append(t.queued, queued{v, slices.Clone(args)}), t.held+c.reserved, 0
	}
	return replying([]byte(queuedReply))
}

func logsIn(v *verb, args [][]byte) bool {
	return v.name == "auth" || v.name == "hello" && slices.ContainsFunc(args, func(arg []byte) bool { return is(arg, "AUTH") })
}

// kept returns the bytes that are reserved for what is queued or watched.
func (c *conn) kept() int {
	if c.transaction == nil {
		return c.watchedBytes
	}
	return c.watchedBytes + c.transaction.held
}

// spoil takes a command that has been refused in place of being queued. If the command itself is sound, it gets QUEUED, and EXEC the error:
// phpredis 6 would stop reading at this one, and take the later replies for those of its next commands.
// A refusal that will not pass is put off only for what may be a pipeline of that library, since it says more beside its command.
func (c *conn) spoil(refused *command) {
	t := c.transaction
	var atExec string
	if refused.refusedForNow() {
		atExec = refused.failed + " " + refused.why
	} else if refused.fitForRedis && t.pipelined && t.quirk == multiOfPhpredis {
		atExec = discardedFor + refused.why
	}
	if atExec != "" {
		refused.failed, refused.why, refused.text = "", "", []byte(queuedReply)
	}
	t.refusal = cmp.Or(t.refusal, atExec, errDiscarded)
	c.pipe.release(t.held)
	t.queued, t.held = nil, 0
}

func (c *conn) multi([][]byte) *command {
	if c.transaction != nil {
		return refusing("ERR MULTI calls can not be nested")
	}
	c.transaction = &transaction{quirk: c.quirk}
	if c.toCache == c.pipe.places+1 {
		c.transaction.refusal = "EXECABORT " + errCache
	} else if !c.keeps && c.pipe.account.Dismissed() { // A batch of them would outlast its time.
		c.transaction.refusal = tryAgain + " " + nodeIsClosing
	}
	return ok()
}

// endTransaction leaves the bytes that were kept to the command that ends it.
func (c *conn) endTransaction() {
	if c.transaction != nil {
		c.reserved += c.transaction.held
		c.transaction = nil
		c.unwatch(nil)
	}
}

func (c *conn) discard([][]byte) *command {
	if c.transaction == nil {
		return refusing("ERR DISCARD without MULTI")
	}
	c.endTransaction()
	return ok()
}

func (c *conn) exec([][]byte) *command {
	t, watches := c.transaction, c.watches
	c.endTransaction()
	switch {
	case t == nil:
		return refusing("ERR EXEC without MULTI")
	case t.refusal != "":
		return refusing(t.refusal)
	case slices.ContainsFunc(t.queued, func(q queued) bool { return q.verb.access > c.access }): // Its password's role has been lowered since.
		return refusing(errReadOnly + "; the transaction is discarded")
	case c.otherDB:
		return refusing("EXECABORT " + errOtherDB)
	case !c.server.joined():
		return refusing(errNoCluster)
	}
	cmd := c.commandOf(t, conditionsOf(watches))
	cmd.likeConflict = len(watches) > 0 && c.quirk&^c.ruledOut == execOfPhpredis
	return cmd
}

func (c *conn) commandOf(t *transaction, conditions []wire.Condition) *command {
	members, sources := make([]*command, len(t.queued)), 0
	for i, q := range t.queued {
		members[i] = q.verb.buildChecked(c, q.args)
		members[i].resp3 = c.resp3
		if members[i].shape == ofProgram {
			t.queued[i] = members[i].atom.call
			sources += len(t.queued[i].args[0]) // An EVALSHA has become its whole script.
		}
		if members[i].errorText() == string(errScriptsAway) {
			members[i] = refusing(tryAgain + " " + scriptsAway)
		}
		if sources > wire.MaxTransactionBytes {
			return refusing(errLongTransaction)
		} else if members[i].failed == tryAgain {
			return members[i]
		} else if members[i].failed == noPerm {
			return refusing(members[i].errorText() + "; the transaction is discarded")
		} else if members[i].errorText() == string(errNoScript) { // Redis would run the others, but only another node may know the script. See unstored.
			return refusing(errLacksScript)
		} else if members[i].fitForRedis || failsForALack(q.verb.name, q.args, members[i].errorText()) {
			return refusing(discardedFor + members[i].why)
		}
	}
	// Only a program can discard the others if an APPEND makes its value too long.
	if slices.ContainsFunc(members, func(m *command) bool { return m.shape == ofProgram || m.op == wire.Append && len(members) > 1 }) {
		return newProgram(conditions, t.queued, members, c.sender(), asExec)
	}
	cmd := newAtom(conditions, members...)
	if cmd.atom != nil {
		cmd.atom.isExec = true
	}
	return cmd
}

// A watch is a key that EXEC must find untouched. The pipeline's lock guards it until its WATCH has finished.
type watch struct {
	key     []byte
	number  int64 // For wire.Untouched. It stays zero, which never holds, if the WATCH has failed.
	present bool
}

func (c *conn) watch(keys [][]byte) *command {
	switch {
	case c.transaction != nil:
		return refusing("ERR WATCH inside MULTI is not allowed")
	case c.pipe.owesDoubt.Swap(false):
		return refusing(errEarlierExec)
	case !c.server.joined():
		return refusing(errNoCluster)
	case !c.keeps && c.leaving() && c.pipe.amidBatch(): // See noteTransaction.
		return refusing(tryAgain + " " + nodeIsClosing)
	}
	if len(c.watches)+len(keys) > maxWatched {
		keys = c.dropRepeats(keys)
		if len(keys) == 0 {
			return ok()
		}
	}
	cmd := &command{op: wire.Get, shape: watching, text: []byte(okReply), atom: &atom{keys: slices.Clone(keys)}}
	if len(c.watches)+len(keys) > maxWatched || c.kept()+c.reserved > maxCommandBytes/2 {
		cmd = refusing("ERR a connection may watch at most 8192 keys, of 6 MiB in all")
	}
	cmd = c.checked(withKeysChecked(cmd))
	if cmd.atom == nil {
		return cmd
	}
	for _, key := range keys {
		cmd.atom.watches = append(cmd.atom.watches, &watch{key: key})
	}
	c.watches, c.watchedBytes, c.reserved = append(c.watches, cmd.atom.watches...), c.watchedBytes+c.reserved, 0
	return cmd
}

// dropRepeats keeps only the first watch of each key, which sees all that a later one would. It returns the keys that have none.
func (c *conn) dropRepeats(keys [][]byte) [][]byte {
	seen := map[string]bool{}
	repeats := func(key []byte) bool {
		before := seen[string(key)]
		if len(seen) <= maxWatched { // More are refused anyway.
			seen[string(key)] = true
		}
		return before
	}
	c.watches = slices.DeleteFunc(c.watches, func(w *watch) bool { return repeats(w.key) })
	return slices.DeleteFunc(slices.Clone(keys), repeats)
}

// spoilWatch follows a WATCH that is refused for any reason. It has the next EXEC fail too, since its client may not look at the reply.
func (c *conn) spoilWatch() {
	c.watches = []*watch{{}}
}

func (c *conn) unwatch([][]byte) *command {
	c.watches, c.watchedBytes, c.reserved = nil, 0, c.reserved+c.watchedBytes
	return ok()
}

// conditionsOf returns what EXEC must test. Expiry too counts as a change.
func conditionsOf(watches []*watch) (conditions []wire.Condition) {
	for _, w := range watches {
		conditions = append(conditions, wire.Condition{Test: wire.Untouched, Key: w.key, Number: w.number})
		if w.present {
			conditions = append(conditions, wire.Condition{Test: wire.Present, Key: w.key})
		}
	}
	return conditions
}
