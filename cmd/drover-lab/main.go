// Drover-lab measures Drover and tests it with faults. It has all of drover's commands
// except demo, so that it can run the nodes of its own clusters. Without a flag that asks
// for a fault, those nodes take exactly the path that drover's do.
package main

import (
	"cmp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/drover-kv/drover/cmd/internal/cli"
)

// groupTest is the heading of the help under which this program's own commands fall.
const groupTest = "test"

// oldFlags maps the names that flags once had to their present ones, so that one command line can
// measure both this commit and an older one.
var oldFlags = map[string]string{"door": "frontend", "patience": "timeout"}

func main() {
	root := &cobra.Command{
		Use:   "drover-lab",
		Short: "Measure Drover, and test it with faults",
		Long: `Measure Drover, and test it with faults. Do not run a real cluster with this program.

Its other commands are drover's, but its nodes can be told to inject faults.
A flag that is not given is read from the environment: --addr from DROVER_ADDR, and so on.`,
		Example: `  drover-lab bench grow --short --scale 0.05 --report-only
  drover-lab chaos --for 10m`,
	}
	root.AddGroup(&cobra.Group{ID: groupTest, Title: "Measure and test:"})
	root.AddCommand(benchCommand(), chaosCommand(), nodeCommand())
	root.SetGlobalNormalizationFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(cmp.Or(oldFlags[name], name))
	})
	cli.Main(root)
}
