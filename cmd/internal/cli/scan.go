package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/routing/router"
)

func scanCommand() *cobra.Command {
	var limit uint32
	var skip, reverse bool
	cmd := &cobra.Command{
		Use:   "scan START END",
		Short: "Print keys and values in order, from START up to but not including END",
		Long: `Print keys and values in order, from START up to but not including END.

Each line is a key, a tab and a value. Text that would break the line is quoted.
A Redis collection shows only its type, such as (Redis hash).
An empty END means no bound. A scan across ranges is not one snapshot.

A range that is unavailable ends the scan with an error. With --skip-unavailable
the scan goes on, and names on standard error each span or locked key that it left out.`,
		Example: "  drover scan user/ user0\n  drover scan '' '' --limit 10\n  drover scan event/ event0 --reverse --limit 1",
		Args:    ArgCount(2),
	}
	cmd.Flags().Uint32Var(&limit, "limit", 0, "print at most `N` pairs")
	cmd.Flags().BoolVar(&reverse, "reverse", false, "print the same keys from the last to the first")
	// This gets what can be read out of a cluster that has lost ranges: in 6 s with 58 of 197 lost, and in 25 s with 1,516
	// of 5,000. It is off because its output has holes. Turn it on to save data before a recovery. See journal/decisions/recover.md.
	cmd.Flags().BoolVar(&skip, "skip-unavailable", false, "leave out the ranges that do not answer")
	t := TargetFlags(cmd)
	return dataCommandOn(t, cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		s := &scanner{client: c, out: bufio.NewWriter(stdout), limit: int(limit), reverse: reverse}
		if span := (ranges.Span{Start: args[0], End: args[1]}); skip {
			err = s.printAvailable(ctx, t, span)
		} else {
			_, err = s.print(ctx, span)
		}
		return errors.Join(err, s.out.Flush())
	})
}

// A scanner prints pairs, up to a limit unless that is zero.
type scanner struct {
	client         *client.Client
	out            *bufio.Writer
	limit, printed int
	reverse        bool
	hurried        bool // It has just passed over a locked key.
}

// print prints the pairs of span. If it fails, it returns the part of span that it did not reach.
func (s *scanner) print(ctx context.Context, span ranges.Span) (rest ranges.Span, _ error) {
	scan := s.client.Scan
	if s.reverse {
		scan = s.client.ScanReverse
	}
	for pair, err := range scan(ctx, []byte(span.Start), []byte(span.End), s.limit-s.printed) {
		if err != nil {
			return span, err
		}
		value := printable(string(pair.Value))
		if wire.IsHead(pair.Value) {
			value = "(Redis " + wire.TypeOf(pair.Value) + ")"
		}
		span = s.beyond(span, pair.Key)
		fmt.Fprintf(s.out, "%s\t%s\n", printable(string(pair.Key)), value)
		s.printed++
	}
	return span, nil
}

// beyond returns what is left of span once the scan has passed key.
func (s *scanner) beyond(span ranges.Span, key []byte) ranges.Span {
	if s.reverse {
		span.End = string(key)
	} else {
		span.Start = string(key) + "\x00"
	}
	return span
}

// hurriedWait is how long a scan waits at a locked key that follows another. The client would take seconds for each, and there may be thousands.
const hurriedWait = 100 * time.Millisecond

// printUnlocked is print, and passes over the keys that a range which is down has locked.
func (s *scanner) printUnlocked(ctx context.Context, span ranges.Span) (ranges.Span, error) {
	for {
		try, cancel := ctx, func() {}
		if s.hurried {
			try, cancel = context.WithTimeout(ctx, hurriedWait)
		}
		rest, err := s.print(try, span)
		cancel()
		if locked, ok := errors.AsType[*router.LockedError](err); ok {
			fmt.Fprintf(os.Stderr, "skipped %q, which is locked by a range that is unavailable\n", locked.Key)
			rest, s.hurried = s.beyond(rest, locked.Key), true
			if s.reverse && len(locked.Key) == 0 { // That is the first key, and an empty end is no bound.
				return rest, nil
			}
		} else if err != nil && s.hurried {
			s.hurried = rest != span
		} else {
			return rest, err
		}
		span = rest
	}
}

// printAvailable prints span range by range, and passes over those that refuse.
func (s *scanner) printAvailable(ctx context.Context, t *Target, span ranges.Span) error {
	admin, err := t.Admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	list, err := api.InPages(api.RangeQuery{From: new(api.Key(span.Start))}, func(page api.RangeQuery) ([]api.Range, error) {
		if !span.Contains([]byte(*cmp.Or(page.From, new(api.Key(span.Start))))) {
			return nil, nil
		}
		return Ask(ctx, func(ctx context.Context) ([]api.Range, error) { return admin.Ranges(ctx, page) })
	})
	if err != nil {
		return err
	}
	parts := divide(span, list)
	s.tryLeaderless(ctx, parts)
	if s.reverse {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		if s.limit > 0 && s.printed == s.limit {
			break
		}
		rest, err := part.Span, part.refusal
		if err == nil {
			rest, err = s.printUnlocked(ctx, part.Span)
		}
		if ctx.Err() == nil && errors.Is(err, client.ErrNotApplied) {
			fmt.Fprintf(os.Stderr, "skipped %v, which is unavailable\n", rest)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// A scanPart is the keys of a scan that lie in one range, or between two.
type scanPart struct {
	ranges.Span
	leaderless bool
	refusal    error
}

// divide cuts span at the bounds of the listed ranges, which are in order.
func divide(span ranges.Span, list []api.Range) (parts []scanPart) {
	add := func(part ranges.Span, leaderless bool) {
		if within, ok := part.Intersect(span); ok {
			parts = append(parts, scanPart{Span: within, leaderless: leaderless})
		}
	}
	reached := ""
	for _, r := range list {
		if reached < string(r.Start) {
			add(ranges.Span{Start: reached, End: string(r.Start)}, true)
		}
		add(ranges.Span{Start: string(r.Start), End: string(r.End)}, r.Leader == 0)
		reached = string(r.End)
	}
	if reached != "" || len(list) == 0 {
		add(ranges.Span{Start: reached}, true)
	}
	return parts
}

// tryLeaderless asks the parts that seem to have no leader for a pair, many at once. A client takes
// seconds to give up on a range, and hundreds may be down.
func (s *scanner) tryLeaderless(ctx context.Context, parts []scanPart) {
	var tries errgroup.Group
	tries.SetLimit(256)
	for i, part := range parts {
		if !part.leaderless {
			continue
		}
		tries.Go(func() error {
			for _, err := range s.client.Scan(ctx, []byte(part.Start), []byte(part.End), 1) {
				parts[i].refusal = err
			}
			return nil
		})
	}
	_ = tries.Wait() // None fails.
}
