package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func init() { register(upgradeCommand()) }

func upgradeCommand() *cobra.Command {
	var asJSON bool
	cmd := adminCommand(&cobra.Command{
		Use:   "upgrade",
		Short: "Show the nodes' versions and the cluster's, or finish an upgrade",
		Long: `Show the nodes' versions and the cluster's, or finish an upgrade.

To upgrade, restart one node at a time with the new program, and run "drover wait"
after each. The cluster keeps its old version, and any node can go back, until you
run "drover upgrade finish".`,
		Args: ArgCount(0),
	}, func(ctx context.Context, c api.Cluster, _ []string) error {
		u, err := askState(ctx, c, c.Upgrade)
		if err != nil {
			return err
		}
		if asJSON {
			return PrintJSON(stdout, u)
		}
		return printUpgrade(stdout, u)
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(finishCommand())
	return cmd
}

func finishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's version to that of its nodes; no node can go back afterwards",
		Long: `Raise the cluster's version to that of its nodes; no node can go back afterwards.

The nodes then read all data, at the pace of a backup, and the command names the keys
to which clients of earlier versions gave the bytes that collections reserve. That changes
nothing. It may be interrupted, and the same command does it again.`,
		Args: ArgCount(0),
	}
	t := TargetFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := t.Admin()
		if err != nil {
			return err
		}
		defer c.Close()
		return t.advise(finishUpgrade(cmd.Context(), c, t))
	}
	return cmd
}

func finishUpgrade(ctx context.Context, c api.Cluster, t *Target) error {
	before, err := Ask(ctx, c.Status)
	if err != nil {
		return err
	}
	var reached version.Version
	err = change(ctx, c, "finishing the upgrade", func() (err error) {
		reached, err = c.FinishUpgrade(ctx)
		return err
	})
	switch {
	case err != nil:
		return err
	case reached == before.Version:
		fmt.Fprintf(stdout, "The cluster is already at version %v, and no node runs a newer one.\n", reached)
	default:
		fmt.Fprintf(stdout, "The cluster is now at version %v.\n", reached)
	}
	if reached >= version.Guards { // No client can add to them now.
		nameStrays(ctx, job.Config{Status: before, Dial: t.Dial})
	}
	return nil
}

func nameStrays(ctx context.Context, cfg job.Config) {
	display := newProgressDisplay(true)
	cfg.Report = display.show
	strays, err := job.FindStrays(ctx, cfg)
	display.spinner.stop()
	if strays.Count > 0 {
		fmt.Fprintln(stdout, job.DescribeStrays("The cluster", strays))
	}
	if err != nil {
		warn("The upgrade is finished, but not the search for data with reserved bytes, which the same command repeats: " + err.Error())
	}
}

func printUpgrade(w io.Writer, u api.Upgrade) error {
	switch {
	case u.Target == u.Version:
		fmt.Fprintf(w, "The cluster is at version %v, and no node runs a newer one.\n\n", u.Version)
	case u.Blocked != "":
		fmt.Fprintf(w, "The cluster is at version %v, and cannot go to %v yet: %s.\n\n", u.Version, u.Target, u.Blocked)
	default:
		fmt.Fprintf(w, "The cluster is at version %v, and every node runs %v. `drover upgrade finish` turns on what is new; no node can go back afterwards.\n\n", u.Version, u.Target)
	}
	t := newTable(w, "NODE", "ADDRESS", "VERSION")
	for _, n := range u.Nodes {
		runs := n.Version.String()
		if !n.Answers {
			runs += " when it last answered"
		}
		t.row(n.ID, n.Addr, runs)
	}
	return t.Flush()
}

// versionSummary gives the cluster's version, and says if an upgrade is under way.
func versionSummary(s api.Status) string {
	for _, n := range s.Nodes {
		if n.Version > s.Version && n.State != api.Removed {
			return fmt.Sprintf("%v, with an unfinished upgrade to %v: see `drover upgrade`", s.Version, n.Version)
		}
	}
	return s.Version.String()
}
