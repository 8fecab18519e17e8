package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func init() { register(statusCommand(), rangesCommand(), eventsCommand(), waitCommand()) }

func statusCommand() *cobra.Command {
	var asJSON, watch bool
	cmd := adminCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show the cluster's health, its nodes and the progress of moves",
		Example: "  drover status --watch\n  drover status --json | jq .moves",
		Args:    ArgCount(0),
	}, func(ctx context.Context, c api.Cluster, _ []string) error {
		for {
			var page bytes.Buffer
			if watch && !asJSON && isTerminal(os.Stdout) {
				page.WriteString("\x1b[H\x1b[2J")
			}
			status, err := Ask(ctx, c.Status)
			switch {
			case watch && ctx.Err() != nil:
				return nil
			case err != nil && !watch:
				return err
			case err != nil:
				fmt.Fprintln(os.Stderr, "drover:", err)
			case asJSON:
				_ = PrintJSON(&page, status) // A buffer cannot fail.
			default:
				printStatus(&page, status)
			}
			if _, err := page.WriteTo(stdout); err != nil || !watch || !clock.Sleep(ctx, time.Second) {
				return err
			}
		}
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&watch, "watch", false, "refresh every second, until Ctrl-C")
	return cmd
}

const tooFewNodes = "the cluster has fewer than three nodes, so the loss of any one stops it"

func printStatus(w io.Writer, s api.Status) {
	health := "healthy"
	if !s.Settled() {
		health = unsettled(s)
		if len(s.LostZones) > 0 {
			health = "degraded: " + health
		}
	} else if s.Small {
		health = "serving, but " + tooFewNodes
	}
	balance := "even"
	if !s.Even {
		balance = strings.TrimSuffix("uneven: "+s.Uneven, ": ")
	}
	planner := "planned by " + nodeName(s.Planner)
	if s.Planner == 0 {
		planner = "no planner within reach"
	}
	fmt.Fprintf(w, "Cluster  %s, %s\n", s.Cluster, planner)
	fmt.Fprintf(w, "Version  %s\n", versionSummary(s))
	fmt.Fprintf(w, "Ranges   %d, %s\n", s.Ranges, health)
	if s.Planner == 0 {
		fmt.Fprintf(w, "         Beware: %s\n", oneNodesView)
	}
	if s.Unavailable > 0 {
		fmt.Fprintln(w, "         `drover ranges --unavailable` lists the keys that cannot be served")
		if s.SystemRange != nil && s.SystemRange.Unavailable != "" {
			fmt.Fprintln(w, "         The count includes the system range, which holds none of your keys and is not in that list")
		}
		fmt.Fprintln(w, "         Start any missing node with its directory. If the disks are gone for good, see `drover recover --help`")
	}
	if s.Crowded > 0 {
		fmt.Fprintln(w, "         The loss of a zone may take those ranges down: let `drover wait` return before you stop one")
	}
	printRestores(w, s)
	fmt.Fprintf(w, "Load     %s\n", balance)
	for _, excuse := range s.Excused {
		fmt.Fprintf(w, "         apart from the nodes that are %s\n", excuse)
	}
	if s.Overloaded {
		fmt.Fprintln(w, "         The cluster is overloaded: most nodes have no CPU to spare, so none is relieved. Add nodes, or send less")
	}
	fmt.Fprintf(w, "Moves    %s\n", moveSummary(s.Moves, s.Planner != 0))
	printDamage(w, s, time.Time{})
	for _, n := range s.Nodes {
		if n.Damage.Warning != "" {
			fmt.Fprintf(w, "Warning  %v: %s\n", n.ID, n.Damage.Warning)
		}
	}
	for _, warning := range s.Warnings {
		fmt.Fprintf(w, "Warning  %s\n", warning)
	}
	for _, r := range s.Recoveries {
		fmt.Fprintf(w, "Earlier  %s\n", describeRecovery(r))
	}
	fmt.Fprintln(w)

	t := newTable(w, "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "DATA", "WRITES/S", "READS/S", "VERSION", "PEERS")
	for _, n := range s.Nodes {
		state := string(n.State)
		if n.Missing > 0 {
			state += fmt.Sprintf(", %d missing (%s)", n.Missing, n.MissingReason)
		}
		if n.Abstains {
			state += ", abstains from leading"
		}
		if n.Slow {
			state += fmt.Sprintf(", slow (weight %.2f)", n.Weight)
		}
		if n.Full {
			state += ", nearly full"
		} else if n.SmallDisk() {
			state += fmt.Sprintf(", little room (weight %.2f)", n.RoomWeight)
		}
		data := reportedSize(n.Bytes, n.Replicas > 0 && (s.Planner == 0 || n.State == api.Suspect || n.State == api.Dead))
		peers := "-"
		if n.Peers > 0 {
			peers = fmt.Sprint(n.Peers)
		}
		t.row(n.ID, n.Addr, cmp.Or(printable(n.Zone), "-"), state, n.Replicas, n.Leaders, data, rate(n.WritesPerS), rate(n.ReadsPerS), n.Version, peers)
	}
	t.Flush()
}

// printDamage prints a line for each node that has found damage since the given time.
func printDamage(w io.Writer, s api.Status, since time.Time) {
	for _, n := range s.Nodes {
		if d := n.Damage; d.Count > 0 && !d.At.Before(since) && n.State != api.Removed {
			fmt.Fprintf(w, "Damage   %v at %s: %s (finding %d on this disk); %d replicas wait for a copy\n",
				n.ID, d.At.Local().Format(time.DateTime), d.What, d.Count, n.Waiting)
		}
	}
}

func unsettled(s api.Status) string {
	text := fmt.Sprintf("%d unavailable, %d short of replicas", s.Unavailable, s.UnderReplicated)
	if s.Closed != "" {
		text = s.Closed + "; otherwise " + text
	}
	const mostNamed = 3
	var named []string
	for _, n := range s.Nodes {
		if n.Missing > 0 && len(named) < mostNamed {
			named = append(named, fmt.Sprintf("%v: %s", n.ID, n.MissingReason))
		}
	}
	if len(named) > 0 {
		text += " (" + strings.Join(named, ", ") + ")"
	}
	if s.Crowded > 0 {
		text += fmt.Sprintf(", %d with too many voters in one zone", s.Crowded)
	}
	if s.Waiting > 0 {
		text += fmt.Sprintf(", %d replicas waiting for a copy", s.Waiting)
	}
	if s.Stale != "" {
		text += " (" + s.Stale + ")"
	}
	return text
}

func rangesCommand() *cobra.Command {
	var asJSON bool
	var key, from string
	var query api.RangeQuery
	cmd := &cobra.Command{
		Use:     "ranges",
		Short:   "List the ranges, and where their replicas are",
		Example: "  drover ranges --key shipment/42\n  drover ranges --unavailable",
		Args:    ArgCount(0),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().StringVar(&key, "key", "", "show only the range that holds this `key`")
	cmd.Flags().BoolVar(&query.Unavailable, "unavailable", false, "show only the ranges that cannot serve")
	cmd.Flags().StringVar(&from, "from", "", "begin with the range that holds this `key`")
	cmd.Flags().IntVar(&query.Limit, "limit", 0, "show at most so many ranges (default: all)")
	cmd.MarkFlagsMutuallyExclusive("key", "from")
	return adminCommand(cmd, func(ctx context.Context, c api.Cluster, _ []string) error {
		if query.Limit < 0 {
			return UsageError(cmd, fmt.Errorf("--limit cannot be %d", query.Limit))
		}
		if from != "" {
			query.From = new(api.Key(from))
		}
		if cmd.Flags().Changed("key") {
			query.Key = new(api.Key(key))
		}
		list, err := withStatus(ctx, c, func(s api.Status) ([]api.Range, error) { return listRanges(ctx, c, query, s.Closed) })
		if err != nil {
			return err
		}
		if asJSON {
			return PrintJSON(stdout, list)
		}
		t := newTable(stdout, "RANGE", "START", "END", "LEADER", "REPLICAS", "DATA", "WRITES/S", "READS/S")
		for _, r := range list {
			t.row(r.ID, cmp.Or(printable(string(r.Start)), "(first)"), cmp.Or(printable(string(r.End)), "(last)"),
				leaderName(r), replicaList(r.Replicas), reportedSize(r.Bytes, r.Leader == 0), rate(r.WritesPerS), rate(r.ReadsPerS))
		}
		return t.Flush()
	})
}

// listRanges counts every range as unavailable if the cluster is closed. Nodes do not, since a restore asks them which ranges it cannot load.
func listRanges(ctx context.Context, c api.Cluster, query api.RangeQuery, closed string) ([]api.Range, error) {
	if query.Unavailable {
		query.Unavailable = closed == ""
	} else {
		closed = "" // The whole list shows the leaders.
	}
	list, err := api.InPages(query, func(page api.RangeQuery) ([]api.Range, error) {
		return Ask(ctx, func(ctx context.Context) ([]api.Range, error) { return c.Ranges(ctx, page) })
	})
	for i, r := range list {
		list[i].Unavailable = cmp.Or(r.Unavailable, closed)
	}
	return list, err
}

// reportedSize prints a size that only a range's leader can report to the planner. In an outage, zero
// means that no report has come, and "0 B" would look like lost data.
func reportedSize(bytes int64, inOutage bool) string {
	if bytes == 0 && inOutage {
		return "?"
	}
	return size(bytes)
}

func leaderName(r api.Range) string {
	if r.Unconfirmed {
		return "UNKNOWN: out of this node's reach"
	}
	if r.Unavailable != "" {
		return "UNAVAILABLE: " + r.Unavailable
	}
	return nodeName(r.Leader)
}

func replicaList(replicas []api.Replica) string {
	names := make([]string, len(replicas))
	for i, r := range replicas {
		names[i] = strings.TrimSuffix(r.Node.String()+":"+r.Role, ":voter")
		if r.Missing != "" {
			names[i] += "(" + r.Missing + ")"
		}
	}
	return strings.Join(names, " ")
}

func eventsCommand() *cobra.Command {
	var asJSON bool
	var query api.EventQuery
	var node nodeFlag
	cmd := adminCommand(&cobra.Command{
		Use:     "events",
		Short:   "Show the recent history of moves, splits and nodes, with reasons",
		Example: "  drover events --range r1000000007    why did this range move?",
		Args:    ArgCount(0),
	}, func(ctx context.Context, c api.Cluster, _ []string) error {
		// An ID is not looked up, because the history may hold nodes that are no longer listed.
		query.Node = node.id
		if node.addr != "" {
			ids, err := findNodes(ctx, c, node)
			if err != nil {
				return err
			}
			query.Node = ids[0]
		}
		events, err := askState(ctx, c, func(ctx context.Context) ([]api.Event, error) { return c.Events(ctx, query) })
		if err != nil {
			return err
		}
		if asJSON {
			return PrintJSON(stdout, events)
		}
		t := newTable(stdout, "TIME", "EVENT", "ABOUT", "REASON")
		for _, e := range events {
			t.row(e.Time.Local().Format(time.DateTime), e.Kind, eventSubject(e), e.Reason)
		}
		return t.Flush()
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().Var(rangeFlag(&query.Range), "range", "show only events of this range")
	cmd.Flags().Var(&node, "node", "show only events of this node, by ID or address")
	cmd.Flags().IntVar(&query.Limit, "limit", 50, "show the newest so many")
	return cmd
}

func eventSubject(e api.Event) string {
	switch {
	case e.To != 0 && e.From == 0:
		return fmt.Sprintf("%v -> %v", e.Range, e.To)
	case e.To != 0:
		return fmt.Sprintf("%v %s -> %v", e.Range, nodeName(e.From), e.To)
	case e.Range != 0:
		return e.Range.String()
	}
	return nodeName(e.Node)
}

func waitCommand() *cobra.Command {
	var even bool
	var timeout time.Duration
	cmd := adminCommand(&cobra.Command{
		Use:     "wait",
		Short:   "Wait until every range serves and has all its voters, in as many zones as they can be",
		Example: "  drover wait --even --timeout 2h    after adding nodes",
		Args:    ArgCount(0),
	}, func(ctx context.Context, c api.Cluster, _ []string) error {
		var last api.Status
		err := awaitStatus(ctx, c, timeout, func(s api.Status) (string, error) {
			last = s
			switch {
			case !s.Settled():
				return "ranges: " + unsettled(s), nil
			case even && !s.Even:
				return fmt.Sprintf("not even: %s; moves: %s", s.Uneven, moveSummary(s.Moves, true)), nil
			}
			return "", nil
		})
		if err == nil && last.Small {
			fmt.Fprintf(stdout, "Every range serves, but %s.\n", tooFewNodes)
		}
		if err == nil && even {
			for _, excuse := range last.Excused {
				fmt.Fprintf(stdout, "Even, apart from the nodes that are %s.\n", excuse)
			}
		}
		return err
	})
	cmd.Flags().BoolVar(&even, "even", false, "also wait until load is even")
	cmd.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long (default: never)")
	return cmd
}

// awaitStatus polls the status until pending, which describes what is still awaited, returns the
// empty string. Without a timeout it waits for ever, unless the cluster has never answered: the
// address is then probably wrong.
func awaitStatus(ctx context.Context, c api.Cluster, timeout time.Duration, pending func(api.Status) (string, error)) error {
	limited := ctx
	if timeout > 0 {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	what, reached := "no answer from the cluster", false
	spin := startSpinner(what)
	defer spin.stop()
	for pause := 20 * time.Millisecond; ; pause = min(pause*3/2, 250*time.Millisecond) {
		status, err := Ask(limited, c.Status)
		switch {
		case err == nil:
			what, err = pending(status)
			if what == "" || err != nil {
				return err
			}
			reached = true
		case api.CodeOf(err) == api.Denied, !reached && timeout == 0:
			return err
		case limited.Err() == nil || !reached:
			what = err.Error()
		}
		spin.set(what)
		if !clock.Sleep(limited, pause) {
			return cmp.Or(ctx.Err(), fmt.Errorf("gave up after %v: %s; see `drover status` and `drover moves`", timeout, what))
		}
	}
}

func printRestores(w io.Writer, s api.Status) {
	if s.RestoreUncertain {
		fmt.Fprintf(w, "Restore  perhaps unfinished, of backup %s, which a recovery could not tell: if `drover restore` had succeeded, run `drover restore --dismiss`, and otherwise restore into a new cluster\n", s.Restoring)
	} else if s.RestoreEnding {
		fmt.Fprintf(w, "Restore  unfinished, of backup %s, which loads no more; some ranges may serve clients, and others refuse them: if `drover restore` has stopped, end it with --dismiss, which changes no key, and says if a recovery may have cost any\n", s.Restoring)
	} else if s.Restoring != "" {
		fmt.Fprintf(w, "Restore  unfinished, of backup %s, so clients are refused: if `drover restore` has stopped, run it again, or give it up with --dismiss\n", s.Restoring)
	}
	if s.RestoringPrefix != "" {
		fmt.Fprintf(w, "Restore  unfinished, of a prefix of backup %s, so deleted collections keep their room: if `drover restore` has stopped, run it again, or give it up with --dismiss\n", s.RestoringPrefix)
	}
}
