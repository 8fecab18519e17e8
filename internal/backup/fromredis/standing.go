package fromredis

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

var (
	errRestarted  = errors.New("the source has restarted, or another server has taken its place")
	errFailedOver = errors.New("the source has failed over, and its keys may have been replaced")
	errEvicted    = errors.New("the source has evicted keys meanwhile, for lack of memory")
	errCutOff     = errors.New("the source is a replica that has lost its primary, so its keys may be old; copy from the primary")
)

// A standing is the fields of an answer to INFO, some of which say whose keys the server holds.
type standing map[string]string

func standingIn(info string) standing {
	s := standing{}
	for line := range strings.Lines(info) {
		if name, value, found := strings.Cut(strings.TrimSpace(line), ":"); found {
			s[name] = value
		}
	}
	return s
}

func (s standing) isReplica() bool { return s["master_link_status"] != "" }

func (s standing) number(field string) int64 {
	n, _ := strconv.ParseInt(s[field], 10, 64) // One that is missing is zero.
	return n
}

// evicts reports whether the server drops keys when it lacks memory.
func (s standing) evicts() bool {
	return s.number("maxmemory") > 0 && s["maxmemory_policy"] != "noeviction"
}

// room is how much more memory such a server may take.
func (s standing) room() int64 {
	return s.number("maxmemory") - s.number("used_memory") + s.number("mem_not_counted_for_evict")
}

// pageBytes is how much to ask for at once. Redis counts replies that wait toward its maxmemory, and evicts keys to make room for them.
func (s standing) pageBytes() int64 {
	if s.evicts() {
		return min(max(s.room()/4, leastPageBytes), pageBytes)
	}
	return pageBytes
}

// follows fails unless the server still holds the keys that it held at first, and in the same order.
func (s standing) follows(first standing) error {
	changed := func(field string) bool { return s[field] != first[field] }
	switch {
	case changed("run_id"): // The library reconnects unseen, and going on with another process's cursor would skip keys.
		return errRestarted
	// A primary also draws a new ID when its first replica attaches, but keeps the old one as its second only if it is promoted.
	case changed("role"), changed("master_replid") && (s.isReplica() || strings.Trim(s["master_replid2"], "0") != ""):
		return errFailedOver
	case s.isReplica() && s["master_link_status"] != "up":
		return errCutOff
	case changed("evicted_keys"):
		return fmt.Errorf("%w: %d are lost, so raise its maxmemory", errEvicted, s.number("evicted_keys")-first.number("evicted_keys"))
	}
	return nil
}

func (s *Source) checkStanding(ctx context.Context) (standing, error) {
	info, err := s.db.Info(ctx).Result()
	if err != nil {
		return nil, err
	}
	s.last = standingIn(info)
	return s.last, s.last.follows(s.first)
}

// awaitPrimary waits until a replica hears from its primary, which pings it every ten seconds.
// A replica calls a dead link up until its own timeout, which is thus the limit of this wait.
func (s *Source) awaitPrimary(ctx context.Context) error {
	const offset = "slave_repl_offset"
	for s.first[offset] != "" {
		if now, err := s.checkStanding(ctx); err != nil || now[offset] != s.first[offset] {
			return err
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
