package fromredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/collection"
	"github.com/drover-kv/drover/internal/server/collection/tree"
	"github.com/drover-kv/drover/internal/server/program"
)

// A collection is built in memory, by the commands that a node would run, and then written as one transaction. So it is there whole or not at all.

const (
	// maxCollectionBytes bounds its head and pages, with their keys.
	maxCollectionBytes = 12 << 20

	collectionsAtOnce, elementsAtOnce = 16, 200

	// maxReadings is how often a collection is read that changes meanwhile.
	maxReadings = 3
)

// An unfit says why a collection cannot be copied.
type unfit string

func (u unfit) Error() string { return string(u) }

var errLarge = unfit(fmt.Sprintf("with a collection of over %d MiB", maxCollectionBytes>>20))

var commands = func() map[string]collection.Command {
	named := map[string]collection.Command{}
	for _, cmd := range collection.Commands() {
		named[cmd.Name] = cmd
	}
	return named
}()

func (e entry) isCollection() bool {
	return slices.Contains([]string{"hash", "set", "zset", "list", "stream"}, e.kind)
}

// A replica is the tree.Store of one collection.
type replica struct {
	key    string
	stored map[string][]byte
	bytes  int
}

func (r *replica) Get(key []byte) ([]byte, bool, error) {
	value, found := r.stored[string(key)]
	return value, found, nil
}

func (r *replica) Put(key, value []byte) error {
	_ = r.Delete(key) // It cannot fail.
	r.stored[string(key)], r.bytes = value, r.bytes+len(key)+len(value)
	if r.bytes > maxCollectionBytes || len(r.stored) >= wire.MaxTransactionItems {
		return errLarge
	}
	return nil
}

func (r *replica) Delete(key []byte) error {
	if old, found := r.stored[string(key)]; found {
		r.bytes -= len(key) + len(old)
		delete(r.stored, string(key))
	}
	return nil
}

func (*replica) Reserve(int) error { return nil }
func (*replica) NewID() tree.ID    { return tree.ID(rand.Uint64()) }

// run carries out a command on the collection, unless that has nothing to add.
func (r *replica) run(name string, words ...string) error {
	if len(words) == 0 {
		return nil
	}
	cmd, args := commands[name], [][]byte{[]byte(r.key)}
	for _, word := range words {
		args = append(args, []byte(word))
	}
	reply, err := cmd.Run(collection.Env{Store: r}, args)
	switch refusal, refused := reply.(collection.Error); {
	case refused:
		return refusal
	case err == tree.ErrLong:
		return unfit("with a member of over 256 KiB or an element of about 1 MiB or more")
	case err == tree.ErrLongName:
		return unfit(fmt.Sprintf("with a collection whose key is over %d bytes", tree.MaxNameBytes))
	case err == tree.ErrTooMuch:
		return errLarge
	}
	return err
}

// readCollections completes those of the entries that are collections. It keeps their contents only if asked to.
func (s *Source) readCollections(ctx context.Context, page []entry, keep bool) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(collectionsAtOnce)
	if s.last.evicts() { // Redis evicts only as it begins a command, and so not for a reply that has been read before the next.
		reads.SetLimit(1)
	}
	for i := range page {
		if e := &page[i]; e.isCollection() && e.objection() == "" {
			reads.Go(func() error { return s.readCollection(ctx, e, keep) })
		}
	}
	return reads.Wait()
}

// readCollection reads one that is to be kept under a WATCH. Its pieces fit together only if it has not changed between them.
func (s *Source) readCollection(ctx context.Context, e *entry, keep bool) error {
	var r *replica
	read := func(db commander) error {
		pass := func(count, room int64) error {
			r = &replica{key: e.key, stored: map[string][]byte{}}
			return (&reading{Source: s, from: db, into: r, count: count, room: room}).copy(ctx, e.kind)
		}
		if s.last.evicts() {
			return pass(1, s.last.pageBytes())
		} else if err := pass(elementsAtOnce, pageBytes); !isTooMuch(err) {
			return err
		}
		return pass(1, wire.MaxValueBytes)
	}
	err := error(redis.TxFailedErr)
	if !keep {
		err = read(s.db)
	}
	for try := 0; try < maxReadings && err == redis.TxFailedErr; try++ {
		err = s.db.Watch(ctx, func(tx *redis.Tx) error {
			if err := read(tx); err != nil {
				return err
			}
			last := tx.TxPipeline()
			ttl := last.Do(ctx, "pttl", e.key)
			_, err := last.Exec(ctx)
			e.stored, e.ttl = r.stored, 0
			if err == nil {
				e.ttl, err = ttl.Int64()
			}
			return err
		}, e.key)
	}
	if why, isUnfit := errors.AsType[unfit](err); isUnfit {
		e.unfit = string(why)
		return nil
	} else if err == redis.TxFailedErr {
		return fmt.Errorf("%.100q keeps changing; stop the source's writers", e.key)
	} else if err != nil {
		return fmt.Errorf("read %.100q: %w", e.key, err)
	}
	e.size = int64(r.bytes)
	if len(r.stored) == 0 || keep && e.ttl <= 0 && e.ttl != forever {
		e.kind = "none"
	}
	return nil
}

// isTooMuch reports whether a Drover has refused a read for the size of its reply.
func isTooMuch(err error) bool {
	return redis.HasErrorPrefix(err, tree.ErrTooMuch.Error()) || redis.HasErrorPrefix(err, program.ErrTooLarge.Error())
}

// A commander is a client, or one connection of it.
type commander interface {
	redis.Cmdable
	Do(ctx context.Context, args ...any) *redis.Cmd
}

// A reading is one pass over a collection.
type reading struct {
	*Source
	from commander
	into *replica

	count   int64 // How many elements to ask for next.
	room    int64 // For one reply.
	longest int64 // Of those so far.
}

// see takes the words of one element.
func (r *reading) see(words ...string) {
	bytes := 0
	for _, word := range words {
		bytes += len(word)
	}
	r.longest = max(r.longest, int64(bytes))
}

// pace follows each reply. Other clients' commands can make the source evict while a reply waits, so each is to fit its room.
func (r *reading) pace() {
	r.count = max(min(4*r.count, elementsAtOnce, r.room/max(r.longest, 1)), 1)
}

func (r *reading) copy(ctx context.Context, kind string) error {
	switch kind {
	case "hash":
		return r.copyByScan(ctx, r.from.HScan, 2, func(items []string) error {
			return cmp.Or(r.into.run("hset", items...), r.checkFields(ctx, items))
		})
	case "set":
		return r.copyByScan(ctx, r.from.SScan, 1, func(items []string) error { return r.into.run("sadd", items...) })
	case "zset":
		return r.copyByScan(ctx, r.from.ZScan, 2, func(items []string) error {
			for pair := range slices.Chunk(items, 2) {
				slices.Reverse(pair)
			}
			return r.into.run("zadd", items...)
		})
	case "list":
		for from := int64(0); ; r.pace() {
			items, err := r.from.LRange(ctx, r.into.key, from, from+r.count-1).Result()
			if err == nil {
				err = r.into.run("rpush", items...)
			}
			if err != nil || int64(len(items)) < r.count {
				return err
			}
			from += r.count
			for _, item := range items {
				r.see(item)
			}
		}
	}
	return r.copyStream(ctx)
}

func (r *reading) copyByScan(ctx context.Context, scan func(context.Context, string, uint64, string, int64) *redis.ScanCmd, wordsEach int, add func([]string) error) error {
	for cursor := uint64(0); ; {
		items, next, err := scan(ctx, r.into.key, cursor, "", r.count).Result()
		if err == nil {
			err = add(items)
		}
		if err != nil || next == 0 {
			return err
		}
		cursor = next
		for element := range slices.Chunk(items, wordsEach) {
			r.see(element...)
		}
		r.pace()
	}
}

// checkFields takes fields and values in turn. Drover would keep for ever a field that is to expire.
func (r *reading) checkFields(ctx context.Context, items []string) error {
	var fields []string
	for pair := range slices.Chunk(items, 2) {
		fields = append(fields, pair[0])
	}
	if len(fields) == 0 || r.fieldsLast.Load() {
		return nil
	}
	ttls, err := r.from.HPTTL(ctx, r.into.key, fields...).Result()
	if redis.HasErrorPrefix(err, "unknown command") {
		r.fieldsLast.Store(true)
		return nil
	} else if err == redis.Nil { // It is gone.
		return nil
	} else if slices.ContainsFunc(ttls, func(ttl int64) bool { return ttl >= 0 }) {
		return unfit("with a hash whose fields have times to live")
	}
	return err
}

// copyStream keeps the order of each entry's fields, which the library's own calls lose.
func (r *reading) copyStream(ctx context.Context) error {
	lastID, err := r.lastID(ctx)
	if err != nil || lastID == "" {
		return err
	}
	copied := ""
	for from, more := "-", true; more; from = copied {
		entries, err := r.from.Do(ctx, "xrange", r.into.key, from, "+", "count", r.count+1).Slice()
		if err != nil {
			return err
		}
		more = int64(len(entries)) > r.count
		for _, e := range entries {
			if words := flatten(e); len(words) > 0 && words[0] != copied { // Each page begins with the end of the last.
				if err := r.into.run("xadd", words...); err != nil {
					return err
				}
				copied = words[0]
				r.see(words...)
			}
		}
		r.pace()
	}
	if lastID == copied {
		return nil
	}
	err = r.into.run("xadd", lastID, "", "")
	if _, isBehind := err.(collection.Error); isBehind { // It has grown meanwhile, which a WATCH will tell.
		return nil
	}
	return cmp.Or(err, r.into.run("xdel", lastID)) // So that no ID is given twice.
}

// lastID returns the greatest that a stream has had, or none if it is gone.
func (r *reading) lastID(ctx context.Context) (id string, _ error) {
	info, err := r.from.Do(ctx, "xinfo", "stream", r.into.key).Slice()
	if redis.HasErrorPrefix(err, "no such key") {
		return "", nil
	} else if redis.HasErrorPrefix(err, "unknown command") {
		return "", unfit("with a stream whose last ID the source cannot tell, for lack of XINFO")
	}
	for pair := range slices.Chunk(info, 2) {
		switch value := fmt.Sprint(pair[len(pair)-1]); {
		case pair[0] == "groups" && value != "0":
			return "", unfit("with a stream that has consumer groups")
		case pair[0] == "last-generated-id":
			id = value
		}
	}
	if id == "0-0" {
		return "", unfit("with a stream that has never had an entry")
	}
	return id, err
}

func flatten(reply any) (words []string) {
	items, isArray := reply.([]any)
	if !isArray {
		return []string{fmt.Sprint(reply)}
	}
	for _, item := range items {
		words = append(words, flatten(item)...)
	}
	return words
}
