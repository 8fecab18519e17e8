package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func init() { register(moveCommand(), movesCommand(), drainCommand()) }

func moveCommand() *cobra.Command {
	var m api.MoveRequest
	var from, to nodeFlag
	cmd := &cobra.Command{
		Use:     "move RANGE --from NODE --to NODE",
		Short:   "Move one replica of a range to another node",
		Long:    "Move one replica of a range to another node.\n\nBalancing may later move it again, unless you run `drover moves pause`.",
		Example: "  drover move r2 --from n1 --to n4 --wait",
		Args:    ArgCount(1),
	}
	cmd.Flags().Var(&from, "from", "the node that gives up its replica, by ID or address")
	cmd.Flags().Var(&to, "to", "the node that gets it")
	cmd.Flags().BoolVar(&m.Wait, "wait", false, "return when the move is done, not when it has begun")
	return adminCommand(cmd, func(ctx context.Context, c api.Cluster, args []string) error {
		if err := rangeFlag(&m.Range).Set(args[0]); err != nil {
			return err
		}
		if from.String() == "" || to.String() == "" {
			return UsageError(cmd, errors.New("give both --from and --to"))
		}
		ids, err := findNodes(ctx, c, from, to)
		if err != nil {
			return err
		}
		m.From, m.To = ids[0], ids[1]
		what := fmt.Sprintf("%v from %v to %v", m.Range, m.From, m.To)
		if err := change(ctx, c, "moving "+what, func() error { return c.Move(ctx, m) }); err != nil {
			return err
		}
		if m.Wait {
			fmt.Fprintf(stdout, "Moved %s.\n", what)
		} else {
			fmt.Fprintf(stdout, "Moving %s; follow it with `drover moves`.\n", what)
		}
		return nil
	})
}

func movesCommand() *cobra.Command {
	var asJSON bool
	cmd := adminCommand(&cobra.Command{
		Use:     "moves",
		Short:   "Show what is moving, what is stuck and why; or pause, resume or cancel",
		Example: "  drover moves\n  drover moves pause\n  drover moves cancel r42",
		Args:    ArgCount(0),
	}, func(ctx context.Context, c api.Cluster, _ []string) error {
		moves, err := askState(ctx, c, c.Moves)
		if err != nil {
			return err
		}
		if asJSON {
			return PrintJSON(stdout, moves)
		}
		return printMoves(moves)
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(
		pauseCommand("pause", "Stop balancing and drains; repair goes on", true, "Balancing and drains are paused. Moves under way finish, and repair goes on."),
		pauseCommand("resume", "Start balancing and drains again", false, "Balancing and drains have resumed."),
		cancelCommand(),
	)
	return cmd
}

func printMoves(moves api.Moves) error {
	fmt.Fprintln(stdout, "Moves:", moveSummary(moves.MoveCounts, moves.Stale == ""))
	for _, why := range moves.Blocked {
		fmt.Fprintln(stdout, "Blocked:", why)
	}
	for _, limit := range moves.Pace {
		fmt.Fprintln(stdout, "Pace:", paceSummary(limit))
	}
	if len(moves.Moves) == 0 {
		return nil
	}
	fmt.Fprintln(stdout)
	t := newTable(stdout, "RANGE", "FROM", "TO", "KIND", "STEP", "DATA", "AGE", "WHY")
	for _, m := range moves.Moves {
		why := m.Reason
		if m.Stuck != "" {
			why = "STUCK: " + m.Stuck
		}
		t.row(m.Range, nodeName(m.From), m.To, m.Priority, m.Step, size(m.Bytes), seconds(m.Seconds), why)
	}
	return t.Flush()
}

func paceSummary(limit api.PaceLimit) string {
	const mostNames = 8
	var names []string
	for _, id := range limit.Nodes[:min(len(limit.Nodes), mostNames)] {
		names = append(names, id.String())
	}
	text := "limited at " + strings.Join(names, ", ")
	if more := len(limit.Nodes) - mostNames; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	text += " by " + limit.Reason
	if limit.BytesPerS > 0 {
		text += fmt.Sprintf(" (at most %s a second)", size(limit.BytesPerS))
	}
	return text
}

// moveSummary leaves out the counts that only a planner has, unless they are from one.
func moveSummary(m api.MoveCounts, fromPlanner bool) string {
	text := fmt.Sprintf("%d running", m.Running)
	if fromPlanner {
		text += fmt.Sprintf(", %d to go, %d done, %d abandoned", m.Remaining, m.Done, m.Abandoned)
	}
	if m.Stuck > 0 {
		text += fmt.Sprintf(", %d stuck", m.Stuck)
	}
	if m.ReplicasMoved > 0 {
		text += fmt.Sprintf("; %.0f%% of the replicas and %.0f%% of the requests have moved", math.Floor(100*m.ReplicasMoved), math.Floor(100*m.RequestsMoved))
	}
	if m.SecondsLeft > 0 {
		text += fmt.Sprintf("; about %v left", seconds(m.SecondsLeft))
	}
	if m.Paused {
		text += "; paused"
	}
	return text
}

func pauseCommand(name, short string, paused bool, done string) *cobra.Command {
	return adminCommand(&cobra.Command{Use: name, Short: short, Args: ArgCount(0)},
		func(ctx context.Context, c api.Cluster, _ []string) error {
			if err := change(ctx, c, "telling the planner", func() error { return c.PauseMoves(ctx, paused) }); err != nil {
				return err
			}
			fmt.Fprintln(stdout, done)
			return nil
		})
}

func cancelCommand() *cobra.Command {
	return adminCommand(&cobra.Command{Use: "cancel RANGE", Short: "Abandon a range's move", Args: ArgCount(1)},
		func(ctx context.Context, c api.Cluster, args []string) error {
			var id ranges.RangeID
			if err := rangeFlag(&id).Set(args[0]); err != nil {
				return err
			}
			if err := change(ctx, c, "cancelling", func() error { return c.CancelMove(ctx, id) }); err != nil {
				return err
			}
			fmt.Fprintf(stdout, "Cancelled the move of %v.\n", id)
			return nil
		})
}

func drainCommand() *cobra.Command {
	var wait, undo bool
	cmd := adminCommand(&cobra.Command{
		Use:   "drain NODE...",
		Short: "Move everything off some nodes, so that they can be switched off",
		Long: "Move everything off some nodes, so that they can be switched off.\n\n" +
			"A NODE is an ID or an address. If one cannot be drained, those before it go on draining.",
		Example: "  drover drain n4 10.0.0.5:7400 --wait",
		Args:    argsAtLeast(1),
	}, func(ctx context.Context, c api.Cluster, args []string) error {
		names := make([]nodeFlag, len(args))
		for i, arg := range args {
			if err := names[i].Set(arg); err != nil {
				return err
			}
		}
		ids, err := findNodes(ctx, c, names...)
		if err != nil {
			return err
		}
		if err := markDraining(ctx, c, ids, undo); err != nil || !wait {
			return err
		}
		for _, id := range ids {
			if err := awaitStatus(ctx, c, 0, tellingWhyBlocked(ctx, c, drained(id))); err != nil {
				return err
			}
			fmt.Fprintf(stdout, "%v is empty, and can be switched off.\n", id)
		}
		return nil
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "return when the nodes are empty")
	cmd.Flags().BoolVar(&undo, "undo", false, "stop draining, and let the nodes take replicas again")
	cmd.MarkFlagsMutuallyExclusive("wait", "undo")
	return cmd
}

// tellingWhyBlocked adds to pending that it prints why no move can begin, whenever none has run for a while and that reason is new.
func tellingWhyBlocked(ctx context.Context, c api.Cluster, pending func(api.Status) (string, error)) func(api.Status) (string, error) {
	const patience = 5 * time.Second
	since, told := time.Now(), ""
	return func(s api.Status) (string, error) {
		if s.Moves.Running > 0 {
			since = time.Now()
		} else if time.Since(since) > patience {
			since = time.Now()
			if moves, err := c.Moves(ctx); err == nil && len(moves.Blocked) > 0 && moves.Blocked[0] != told {
				told = moves.Blocked[0]
				if isTerminal(os.Stderr) {
					fmt.Fprint(os.Stderr, clearLine)
				}
				fmt.Fprintln(stdout, "Blocked:", told)
			}
		}
		return pending(s)
	}
}

// markDraining starts or stops the nodes' drains, and says which it has done. It marks all at once, so that
// none is given another's replicas. If that is turned down, it marks them in turn, as far as it can.
func markDraining(ctx context.Context, c api.Cluster, ids []ranges.NodeID, undo bool) error {
	mark := func(ids ...ranges.NodeID) error {
		return change(ctx, c, "telling the planner", func() error { return c.Drain(ctx, api.DrainRequest{Node: ids[0], With: ids[1:], Undo: undo}) })
	}
	together := mark(ids...)
	if code := api.CodeOf(together); together != nil && (len(ids) == 1 || code != api.Refused && code != api.Invalid) {
		return together
	}
	for _, id := range ids {
		if together != nil {
			if err := mark(id); err != nil {
				return err
			}
		}
		if undo {
			fmt.Fprintf(stdout, "%v takes replicas again.\n", id)
		} else {
			fmt.Fprintf(stdout, "Draining %v; `drover status` shows it as removed once it is empty.\n", id)
		}
	}
	if s, err := c.Status(ctx); err == nil && s.Moves.Paused && !undo {
		fmt.Fprintln(stdout, "Moves are paused, so the drain waits for `drover moves resume`.")
	}
	return nil
}

// successorDrained is drained for a store that has taken the address of an emptied one. The machine
// cannot be switched off while that one is in use. It may be the older, if its disk has come back.
func successorDrained(s api.Status, emptied api.Node) (string, error) {
	for _, n := range s.Nodes {
		switch {
		case n.Addr != emptied.Addr || n.State == api.Removed:
		case n.State == api.Dead && n.Replicas == 0: // Nothing but a drain of its own would ever remove it.
			if waiting := mayKeepACopy(s, n.ID); waiting != "" {
				return waiting, nil
			}
		case n.State == api.Live:
			return "", fmt.Errorf("%v is empty, but %s has joined again as %v, which takes replicas; drain that before you switch it off", emptied.ID, n.Addr, n.ID)
		default:
			return fmt.Sprintf("%s is also the address of %v, which holds %d replicas", n.Addr, n.ID, n.Replicas), nil
		}
	}
	return "", nil
}

// mayKeepACopy says why the files of a node without replicas may still be needed, or returns "".
func mayKeepACopy(s api.Status, id ranges.NodeID) string {
	switch {
	case s.Unavailable > 0:
		return fmt.Sprintf("%v may keep a last copy: waiting for %s to serve again", id, count(s.Unavailable, "range"))
	case s.Unhealed > 0:
		return fmt.Sprintf("%v may keep a spare copy: waiting for %s to get 3 voters", id, count(s.Unhealed, "rebuilt range"))
	}
	return ""
}

func drained(id ranges.NodeID) func(api.Status) (string, error) {
	return func(s api.Status) (string, error) {
		i := slices.IndexFunc(s.Nodes, func(n api.Node) bool { return n.ID == id })
		switch {
		case s.Stale != "":
			return s.Stale, nil
		case i < 0:
			return "", nil
		case s.Nodes[i].State == api.Removed:
			return successorDrained(s, s.Nodes[i])
		case s.Nodes[i].State == api.Live:
			return "", fmt.Errorf("someone undid the drain of %v; see `drover events`", id)
		case s.Nodes[i].Replicas == 0 && s.Unavailable+s.Unhealed > 0:
			return mayKeepACopy(s, id), nil
		}
		return fmt.Sprintf("%v holds %d replicas; moves: %s", id, s.Nodes[i].Replicas, moveSummary(s.Moves, true)), nil
	}
}
