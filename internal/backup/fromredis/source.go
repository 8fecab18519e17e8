package fromredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	pageKeys       = 1000
	pageBytes      = 16 << 20
	leastPageBytes = 8 << 10   // It fits the buffer that every connection has anyway.
	leastRoom      = 512 << 10 // For a connection, and the names and types of a page of keys.
	forever        = -1        // As PTTL says it.
)

var errURL = errors.New("the URL is not redis://[USER:PASSWORD@]HOST:PORT[/DB]; a password with punctuation can go in REDISCLI_AUTH")

// A Source is a running server: Redis, Valkey, or Drover of any age.
type Source struct {
	Name  string // Its URL, without the password.
	db    *redis.Client
	first standing // When extent asked.
	last  standing

	collections bool        // The target can take them.
	fieldsLast  atomic.Bool // It has no times to live for the fields of hashes.
}

type entry struct {
	key, kind string
	size      int64
	value     []byte
	ttl       int64 // In milliseconds.

	stored map[string][]byte // The head and the pages of a collection.
	unfit  string            // Why that cannot be copied.
}

// IsURL reports whether text is meant for Open.
func IsURL(text string) bool {
	return strings.HasPrefix(text, "redis://") || strings.HasPrefix(text, "rediss://")
}

// Open does not connect yet.
func Open(text string) (*Source, error) {
	u, err := url.Parse(text)
	// The parsers' errors quote the URL. And after a /, ? or # in a password, its parts would pass for a host and what follows that.
	if err != nil || strings.Contains(u.Path+u.RawQuery+u.Fragment, "@") {
		return nil, errURL
	}
	options, err := redis.ParseURL(text)
	if err != nil {
		return nil, errURL
	}
	logging.Disable() // Every failure is also returned.
	options.Password = cmp.Or(options.Password, os.Getenv("REDISCLI_AUTH"))
	if _, hasColon := u.User.Password(); !hasColon && options.Password == "" { // A lone word is the password, as for redis-cli.
		options.Username, options.Password = "", options.Username
	}
	options.Protocol, options.ReadTimeout, options.ContextTimeoutEnabled = 2, cmp.Or(options.ReadTimeout, 30*time.Second), true
	return &Source{Name: u.Scheme + "://" + u.Host + u.Path, db: redis.NewClient(options)}, nil
}

// withoutArguments cuts short what Redis says of a command that it does not know. If that is AUTH, the rest is the password.
func withoutArguments(err error) error {
	if start, _, found := strings.Cut(fmt.Sprint(err), ", with args beginning with"); found {
		return errors.New(start)
	}
	return err
}

// Close closes its connections.
func (s *Source) Close() error { return s.db.Close() }

// extent says whether the server is one shard of several, and which of its other databases have keys.
func (s *Source) extent(ctx context.Context) (shard bool, others []string, err error) {
	info, err := s.db.Info(ctx).Result()
	s.first = standingIn(info)
	s.last = s.first
	for line := range strings.Lines(info) {
		if name, _, isDB := strings.Cut(line, ":keys="); isDB && name != fmt.Sprint("db", s.db.Options().DB) {
			others = append(others, name)
		}
	}
	return strings.Contains(info, "cluster_enabled:1"), others, withoutArguments(err)
}

// walk visits every key at least once. An entry has its value and time to live only if those are asked for, and it fits.
func (s *Source) walk(ctx context.Context, values bool, visit func([]entry) error) error {
	for cursor := uint64(0); ; {
		keys, next, err := s.db.Scan(ctx, cursor, "", pageKeys).Result()
		if redis.HasErrorPrefix(err, "unknown command") {
			return s.walkInOrder(ctx, visit)
		} else if err != nil {
			return err
		}
		page, err := s.describe(ctx, keys)
		if err == nil && !values {
			err = s.readCollections(ctx, page, false)
		}
		for err == nil && len(page) > 0 {
			n := len(page)
			if values {
				n, err = s.fill(ctx, page)
			}
			if err == nil {
				page, err = page[n:], visit(page[:n])
			}
			if err == nil && len(page) > 0 && s.last.evicts() {
				_, err = s.checkStanding(ctx)
			}
		}
		if err == nil {
			_, err = s.checkStanding(ctx)
		}
		if err != nil || next == 0 {
			return err
		}
		cursor = next
	}
}

func (s *Source) describe(ctx context.Context, keys []string) ([]entry, error) {
	pipe := s.db.Pipeline()
	kinds, sizes := make([]*redis.StatusCmd, len(keys)), make([]*redis.IntCmd, len(keys))
	for i, key := range keys {
		kinds[i], sizes[i] = pipe.Type(ctx, key), pipe.StrLen(ctx, key)
	}
	_, _ = pipe.Exec(ctx) // Each command has its own error.
	page := make([]entry, len(keys))
	for i, key := range keys {
		if err := cmp.Or(kinds[i].Err(), sizes[i].Err()); err != nil && !redis.HasErrorPrefix(err, "WRONGTYPE") {
			return nil, err
		}
		page[i] = entry{key: key, kind: kinds[i].Val(), size: sizes[i].Val()}
		if page[i].isCollection() && !s.collections {
			page[i].unfit = "of the type " + page[i].kind + ", which waits for `drover upgrade finish`"
		}
	}
	return page, nil
}

// fill reads the values of as many of the first entries as the server has room for, and returns how many that is.
func (s *Source) fill(ctx context.Context, page []entry) (n int, err error) {
	pipe := s.db.Pipeline()
	values, ttls := map[int]*redis.StringCmd{}, map[int]*redis.Cmd{}
	for bytes, room := int64(0), s.last.pageBytes(); n < len(page) && (bytes == 0 || bytes+page[n].size <= room); n++ {
		if e := page[n]; e.isCollection() {
			bytes += pageBytes / collectionsAtOnce // Its size is not known yet.
		} else if e.objection() == "" {
			ttls[n], values[n] = pipe.Do(ctx, "pttl", e.key), pipe.Get(ctx, e.key) // No command follows a value that alone is too large for the room.
			bytes += e.size + 1
		}
	}
	_, _ = pipe.Exec(ctx) // Each command has its own error.
	for i, get := range values {
		value, getErr := get.Bytes()
		ttl, ttlErr := ttls[i].Int64()
		if err := cmp.Or(ttlErr, getErr); err != nil && !errors.Is(err, redis.Nil) {
			return 0, fmt.Errorf("read %.100q: %w", page[i].key, err)
		}
		page[i].value, page[i].size, page[i].ttl, page[i].kind = value, int64(len(value)), ttl, "string"
		if getErr != nil || (ttl <= 0 && ttl != forever) {
			page[i].kind = "none"
		}
	}
	return n, s.readCollections(ctx, page[:n], true)
}

// walkInOrder reads a Drover from before release 0.1.0, which has neither SCAN nor keys that expire.
func (s *Source) walkInOrder(ctx context.Context, visit func([]entry) error) error {
	const fewKeys = pageBytes / wire.MaxValueBytes
	for start, limit := "", pageKeys; ; {
		pairs, err := s.db.Do(ctx, "range", start, "", "limit", limit).StringSlice()
		if err != nil && limit > fewKeys { // It refuses a reply of over 32 MiB.
			limit = fewKeys
			continue
		} else if err != nil || len(pairs) < 2 {
			return err
		}
		page := make([]entry, len(pairs)/2)
		for i := range page {
			page[i] = entry{key: pairs[2*i], kind: "string", size: int64(len(pairs[2*i+1])), value: []byte(pairs[2*i+1]), ttl: forever}
		}
		start, limit = page[len(page)-1].key+"\x00", min(limit+limit/4, pageKeys)
		if err := visit(page); err != nil {
			return err
		}
	}
}

// objection says why Drover cannot hold the entry, or is empty.
func (e entry) objection() string {
	switch {
	case e.unfit != "":
		return e.unfit
	case e.kind != "string" && e.kind != "none" && !e.isCollection():
		return "of the type " + e.kind
	case e.key == "" || len(e.key) > wire.MaxKeyBytes:
		return "with a key that is empty or over 4 KiB"
	case e.size > wire.MaxValueBytes && !e.isCollection():
		return "with a value of over 1 MiB"
	case wire.HasHeadMark(e.value) || wire.IsPage([]byte(e.key)) || e.isCollection() && wire.CheckName([]byte(e.key)) != nil:
		return "with bytes that are reserved for collections"
	}
	return ""
}
