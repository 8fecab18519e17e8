package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/chaos"
	"github.com/drover-kv/drover/internal/testing/release"
)

func chaosCommand() *cobra.Command {
	var (
		opts                 chaos.Options
		recheck, upgradeFrom string
		timeout              time.Duration
	)
	cmd := &cobra.Command{
		Use:     "chaos [--seed N] [--for T] [-- NODE FLAGS]",
		GroupID: groupTest,
		Short:   "Break a local cluster under load, and check every promise",
		Long: `Break a local cluster under load, and check every promise.

It runs up to seven nodes on this machine while ranges split and move, and draws
from the seed which of these to do next:

  ` + strings.Join(chaos.FaultNames(), "\n  ") + `

Without --faults it ends with a surge, and with taking the majority from some ranges,
so that every check has something to judge. That adds about 40 seconds.

With --upgrade-from, the cluster begins at an earlier version. Between the faults it
is upgraded to this one, taken back, upgraded again, and then the upgrade is finished.

A run that fails leaves its history, its logs and pictures in a directory.
--recheck judges such a history again, and runs nothing.`,
		Example: "  drover-lab chaos --for 10m\n  drover-lab chaos --seed 7 --faults pause,one-way\n  drover-lab chaos --upgrade-from 0.5.0",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() == 0 {
				return nil
			}
			return cli.ArgCount(0)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, nodeFlags []string) error {
			opts.Flags = nodeFlags
			if recheck != "" {
				return recheckChaos(recheck, timeout)
			}
			if opts.Seed == 0 {
				opts.Seed = 1 + rand.Uint64N(1e6)
			}
			scratch, err := os.MkdirTemp("", "drover-old-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			opts.UpgradeFrom, err = oldProgram(cmd.Context(), upgradeFrom, scratch)
			if err != nil {
				return err
			}
			opts.Log = os.Stdout
			fmt.Printf("Seed %d, for %v.\n", opts.Seed, opts.For)
			result, err := chaos.Run(cmd.Context(), opts)
			if err != nil {
				return err
			}
			fmt.Printf("\n%v", result)
			if len(result.Violations) > 0 {
				return fmt.Errorf("seed %d %s; see verdict.txt and timeline.svg in %s", opts.Seed, chaosFailure(result), result.Evidence)
			} else if opts.Keep {
				fmt.Printf("The history and the logs are in %s.\n", result.Evidence)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&opts.Seed, "seed", 0, "the `number` that fixes the faults (default: a new one)")
	f.DurationVar(&opts.For, "for", 2*time.Minute, "how long to keep injecting faults")
	f.StringSliceVar(&opts.Faults, "faults", nil, "inject only the faults with these `names`")
	f.StringVar(&opts.Dir, "dir", "", "the `directory` to work under (default: the temporary one)")
	f.StringVar(&upgradeFrom, "upgrade-from", "", "begin at this `version`, built from git history, or with the drover-lab at this path")
	f.StringVar(&opts.Layout, "layout", "", "the nodes' `layout`: pebble, shelves, or mixed, in which some also convert")
	f.BoolVar(&opts.Keep, "keep", false, "leave the history and the logs even if the run passes")
	f.StringVar(&recheck, "recheck", "", "judge the history that a run left in this `directory`")
	f.DurationVar(&timeout, "timeout", chaos.CheckTimeout, "with --recheck, how long to try each key")
	return cmd
}

// oldProgram returns the program that --upgrade-from names, which it may have to build in dir.
func oldProgram(ctx context.Context, from, dir string) (string, error) {
	var v version.Version
	if v.UnmarshalText([]byte(from)) != nil {
		return from, nil
	}
	fmt.Printf("Building version %v.\n", v)
	return release.Build(ctx, release.Of(v), "drover-lab", dir)
}

func recheckChaos(dir string, timeout time.Duration) error {
	result, err := chaos.Recheck(dir, timeout)
	if err != nil {
		return err
	}
	fmt.Printf("Requests: %d answered, %d not applied, %d unknown.\n\n", result.Answered, result.NotApplied, result.Unknown)
	fmt.Print(result.Verdicts(chaos.Durable, chaos.Linearizable))
	if len(result.Violations) > 0 {
		return fmt.Errorf("the run in %s %s", dir, chaosFailure(result))
	}
	return nil
}

func chaosFailure(result chaos.Result) string {
	if result.Undecided == len(result.Violations) {
		return "is undecided, which is not a pass"
	}
	return "broke a promise"
}
