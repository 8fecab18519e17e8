package main

import (
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/testing/demo"
)

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		GroupID: cli.GroupRun,
		Short:   "Watch a cluster grow under load, in about two minutes",
		Long: `Start three nodes on this machine, load them, and add three more under traffic.
Watch the replicas spread and the latency hold. Every answer is checked, and
nothing is left behind. It needs 2 cores, 2 GB of memory and 2 GB of disk.`,
		Args: cli.ArgCount(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			width, _, _ := term.GetSize(int(os.Stdout.Fd())) // Zero if it is no terminal.
			return demo.Run(cmd.Context(), demo.Spec(), os.Stdout, max(0, width))
		},
	}
}
