// Drover is a range-partitioned, replicated key-value store whose cluster grows
// and shrinks while it serves. This is the program that operators install. Its nodes
// cannot be made to inject faults; those of drover-lab can.
package main

import (
	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/cmd/internal/cli"
)

func main() { cli.Main(rootCommand()) }

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "drover",
		Short: "A replicated key-value store that grows and shrinks while it serves",
		Long: `Drover is a replicated key-value store that grows and shrinks while it serves.

A flag that is not given is read from the environment: --addr from DROVER_ADDR,
--memory from DROVER_MEMORY, and so on.`,
		Example: `  drover demo             watch a cluster grow under load
  drover up               run a cluster on this machine, then elsewhere:
  drover put greeting hi
  drover status`,
	}
	root.AddCommand(cli.NodeCommand(nil), demoCommand())
	return root
}
