// Package cli is the command line that drover and drover-lab share: running a node,
// reading and writing keys, and operating a cluster. It only turns flags into calls and prints
// the results. A command that fails exits non-zero, with one line that says what to do.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/base/version"
)

// The headings of the help. A command names one as its GroupID, or falls under
// groupOperate.
const (
	GroupRun     = "run"
	groupData    = "data"
	groupOperate = "operate"
)

// commands holds the commands that both programs have. Each file's init function registers its own.
var commands []*cobra.Command

func register(more ...*cobra.Command) { commands = append(commands, more...) }

// Main runs a program that has the commands of root and those of this package, and
// exits if it fails. The program adds a NodeCommand to root itself.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	root.SetOut(stdout)
	err := Complete(root).ExecuteContext(ctx)
	if err := cmp.Or(err, stdout.err); err != nil {
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = errors.New("interrupted")
		}
		fmt.Fprintln(root.ErrOrStderr(), root.Name()+":", strings.Join(strings.Fields(strings.TrimPrefix(err.Error(), "drover: ")), " "))
		os.Exit(1)
	}
}

// Complete adds the commands of this package to root, and returns it.
func Complete(root *cobra.Command) *cobra.Command {
	root.Version, root.SilenceUsage, root.SilenceErrors = buildVersion(), true, true
	root.PersistentPreRunE = settleFlags
	root.SetFlagErrorFunc(flagError)
	root.AddGroup(
		&cobra.Group{ID: GroupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupData, Title: "Read and write:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
	)
	for _, cmd := range commands {
		cmd.GroupID = cmp.Or(cmd.GroupID, groupOperate)
		root.AddCommand(cmd)
	}
	settleBeforeArgs(root)
	return root
}

// UsageError adds to err where to find the help of cmd.
func UsageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
}

var loginInURL = regexp.MustCompile(`(?s)://.*@`)

// flagError is UsageError for the parser's, which quote a mistyped flag with its value.
func flagError(cmd *cobra.Command, err error) error {
	if loginInURL.MatchString(err.Error()) {
		err = errors.New(loginInURL.ReplaceAllString(err.Error(), "://xxxxx@"))
	}
	return UsageError(cmd, err)
}

// ArgCount accepts any of the given numbers of arguments.
func ArgCount(counts ...int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		for _, count := range counts {
			if len(args) == count {
				return nil
			}
		}
		return UsageError(cmd, fmt.Errorf("usage: %s", cmd.UseLine()))
	}
}

// argsAtLeast accepts that many arguments or more.
func argsAtLeast(count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error { return ArgCount(max(count, len(args)))(cmd, args) }
}

// Offer sets the values that shell completion offers for a flag.
func Offer(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// buildVersion returns the program's version, with its commit if the build recorded that.
func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%v (commit %.12s)", version.Binary, setting.Value)
			}
		}
	}
	return version.Binary.String()
}
