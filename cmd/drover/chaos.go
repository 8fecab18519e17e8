package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/chaos"
)

func init() { register(chaosCommand()) }

func chaosCommand() *cobra.Command {
	var (
		opts  chaos.Options
		reads string
	)
	cmd := &cobra.Command{
		Use:     "chaos [--seed N] [--for T]",
		GroupID: groupTest,
		Short:   "Break a local cluster under load, and check every promise",
		Long: `Break a local cluster under load, and check every promise.

It runs up to seven nodes on this machine while ranges split and move, and draws
from the seed which of these to do next:

  ` + strings.Join(chaos.FaultNames(), "\n  ") + `

A run that fails leaves its history, its logs and pictures in a directory.`,
		Example: "  drover chaos --for 10m\n  drover chaos --seed 7 --faults pause,one-way",
		Args:    argCount(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if opts.Seed == 0 {
				opts.Seed = 1 + rand.Uint64N(1e6)
			}
			opts.Log, opts.Flags = os.Stdout, []string{"--reads", reads}
			fmt.Printf("Seed %d, for %v.\n", opts.Seed, opts.For)
			result, err := chaos.Run(cmd.Context(), opts)
			if err != nil {
				return err
			}
			if fmt.Printf("\n%v", result); len(result.Violations) > 0 {
				return fmt.Errorf("seed %d broke a promise; see verdict.txt and timeline.svg in %s", opts.Seed, result.Evidence)
			}
			return nil
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&opts.Seed, "seed", 0, "the `number` that fixes the faults (default: a new one)")
	f.DurationVar(&opts.For, "for", 2*time.Minute, "how long to keep injecting faults")
	f.StringSliceVar(&opts.Faults, "faults", nil, "inject only the faults with these `names`")
	f.StringVar(&opts.Dir, "dir", "", "the `directory` to work under (default: the temporary one)")
	f.StringVar(&reads, "reads", "lease", "how the nodes serve reads: lease or quorum")
	return cmd
}
