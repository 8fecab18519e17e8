// Drover is a range-partitioned, replicated key-value store whose cluster grows
// and shrinks while it serves. This package turns flags into calls, and no more.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// The headings of the help. A command names one as its GroupID, or falls under
// groupOperate.
const (
	groupRun     = "run"
	groupData    = "data"
	groupOperate = "operate"
	groupTest    = "test"
)

// commands is filled by each file's init.
var commands []*cobra.Command

func register(more ...*cobra.Command) { commands = append(commands, more...) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = errors.New("interrupted")
		}
		fmt.Fprintln(os.Stderr, "drover:", strings.Join(strings.Fields(strings.TrimPrefix(err.Error(), "drover: ")), " "))
		os.Exit(1)
	}
}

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
		Version:           version(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: flagsFromEnvironment,
	}
	root.SetFlagErrorFunc(usageError)
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupData, Title: "Read and write:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
		&cobra.Group{ID: groupTest, Title: "Measure and test:"},
	)
	for _, cmd := range commands {
		cmd.GroupID = cmp.Or(cmd.GroupID, groupOperate)
		root.AddCommand(cmd)
	}
	return root
}

func flagsFromEnvironment(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		name := "DROVER_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !f.Changed && err == nil {
			if err = f.Value.Set(value); err != nil {
				err = fmt.Errorf("%s=%s: %w", name, value, err)
			}
		}
	})
	return err
}

func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
}

// argCount accepts any of the given numbers of arguments.
func argCount(counts ...int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		for _, count := range counts {
			if len(args) == count {
				return nil
			}
		}
		return usageError(cmd, fmt.Errorf("usage: %s", cmd.UseLine()))
	}
}

// argsAtLeast accepts that many arguments or more.
func argsAtLeast(count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error { return argCount(max(count, len(args)))(cmd, args) }
}

// offer gives the shell a flag's values to complete.
func offer(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
