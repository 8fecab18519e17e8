package fromredis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/collection"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// A collection is built in memory, by the commands that a node would run, and then written as one transaction. So it is there whole or not at all.

const (
	// maxCollectionBytes bounds its head and pages, with their keys.
	maxCollectionBytes = 12 << 20

	collectionsAtOnce, elementsAtOnce = 16, 200
)

// An unfit says why a collection cannot be copied.
type unfit string

func (u unfit) Error() string { return string(u) }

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
		return unfit(fmt.Sprintf("with a collection of over %d MiB", maxCollectionBytes>>20))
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
		return unfit(fmt.Sprintf("with a collection of over %d MiB", maxCollectionBytes>>20))
	}
	return err
}

// readCollections completes those of the entries that are collections. It keeps their contents only if asked to.
func (s *Source) readCollections(ctx context.Context, page []entry, keep bool) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(collectionsAtOnce)
	for i := range page {
		if e := &page[i]; e.isCollection() && e.objection() == "" {
			reads.Go(func() error { return s.readCollection(ctx, e, keep) })
		}
	}
	return reads.Wait()
}

func (s *Source) readCollection(ctx context.Context, e *entry, keep bool) error {
	r := &replica{key: e.key, stored: map[string][]byte{}}
	err := s.copyInto(ctx, r, e.kind)
	if why, isUnfit := errors.AsType[unfit](err); isUnfit {
		e.unfit = string(why)
		return nil
	} else if err == nil && keep {
		e.stored = r.stored
		e.ttl, err = s.db.Do(ctx, "pttl", e.key).Int64()
	}
	if err != nil {
		return fmt.Errorf("read %.100q: %w", e.key, err)
	}
	e.size = int64(r.bytes)
	if len(r.stored) == 0 || keep && e.ttl <= 0 && e.ttl != forever {
		e.kind = "none"
	}
	return nil
}

func (s *Source) copyInto(ctx context.Context, r *replica, kind string) error {
	switch kind {
	case "hash":
		return copyByScan(ctx, r, s.db.HScan, func(items []string) error { return r.run("hset", items...) })
	case "set":
		return copyByScan(ctx, r, s.db.SScan, func(items []string) error { return r.run("sadd", items...) })
	case "zset":
		return copyByScan(ctx, r, s.db.ZScan, func(items []string) error {
			for pair := range slices.Chunk(items, 2) {
				slices.Reverse(pair)
			}
			return r.run("zadd", items...)
		})
	case "list":
		for from := int64(0); ; from += elementsAtOnce {
			items, err := s.db.LRange(ctx, r.key, from, from+elementsAtOnce-1).Result()
			if err == nil {
				err = r.run("rpush", items...)
			}
			if err != nil || len(items) < elementsAtOnce {
				return err
			}
		}
	}
	return s.copyStream(ctx, r)
}

func copyByScan(ctx context.Context, r *replica, scan func(context.Context, string, uint64, string, int64) *redis.ScanCmd, add func([]string) error) error {
	for cursor := uint64(0); ; {
		items, next, err := scan(ctx, r.key, cursor, "", elementsAtOnce).Result()
		if err == nil {
			err = add(items)
		}
		if err != nil || next == 0 {
			return err
		}
		cursor = next
	}
}

// copyStream keeps the order of each entry's fields, which the library's own calls lose.
func (s *Source) copyStream(ctx context.Context, r *replica) error {
	lastID, err := s.lastIDOf(ctx, r.key)
	if err != nil {
		return err
	}
	copied := ""
	for from, more := "-", true; more; from = copied {
		entries, err := s.db.Do(ctx, "xrange", r.key, from, "+", "count", strconv.Itoa(elementsAtOnce)).Slice()
		if err != nil {
			return err
		}
		more = len(entries) == elementsAtOnce
		for _, e := range entries {
			if words := flatten(e); len(words) > 0 && words[0] != copied { // Each page begins with the end of the last.
				if err := r.run("xadd", words...); err != nil {
					return err
				}
				copied = words[0]
			}
		}
	}
	if lastID == "" || lastID == copied {
		return nil
	} else if err := r.run("xadd", lastID, "", ""); err != nil {
		return err
	}
	return r.run("xdel", lastID) // So that no ID is given twice.
}

// lastIDOf returns the greatest that a stream has had, if its server can tell.
func (s *Source) lastIDOf(ctx context.Context, key string) (id string, _ error) {
	info, err := s.db.Do(ctx, "xinfo", "stream", key).Slice()
	if redis.HasErrorPrefix(err, "unknown command") || redis.HasErrorPrefix(err, "no such key") {
		return "", nil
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
