package cli

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptyForNone ends the usage of a flag for which an empty value has a meaning. For any other flag an empty variable
// is no variable, since that is what Compose and templates make of one that is not set.
const emptyForNone = "; empty for none"

// settleFlags gives each flag that is not on the command line the value of its environment
// variable, such as DROVER_ADDR for --addr, and drops the blanks around the entries of lists.
func settleFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) { err = cmp.Or(err, fromEnvironment(f), trimEntries(f)) })
	return err
}

// settleBeforeArgs has that done before a command checks its arguments, which may depend on its flags.
func settleBeforeArgs(cmd *cobra.Command) {
	if cmd.Args != nil {
		cmd.Args = cobra.MatchAll(settleFlags, cmd.Args)
	}
	for _, sub := range cmd.Commands() {
		settleBeforeArgs(sub)
	}
}

func fromEnvironment(f *pflag.Flag) error {
	name := "DROVER_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
	value, set := os.LookupEnv(name)
	if !set || f.Changed || (value == "" && !strings.HasSuffix(f.Usage, emptyForNone)) {
		return nil
	}
	if strings.HasSuffix(value, "\r") { // Trimming it could turn a node to another directory.
		return fmt.Errorf("%s ends with a carriage return: save the file that sets it with Unix line endings", name)
	}
	if slip := slipIn(value, f.Value.Type() == "string"); slip != "" {
		return fmt.Errorf("%s %s, which its file has made part of the value: take that out, or give --%s on the command line", name, slip, f.Name)
	}
	if err := f.Value.Set(value); err != nil {
		return fmt.Errorf("%s=%s: %w", name, value, err)
	}
	f.Changed = f.Value.String() != f.DefValue // So it is checked against the other flags, unless it only restates its default.
	return nil
}

// slipIn names what a shell would have dropped from a value, but systemd or Docker keeps. To drop it here could turn
// a node to another directory or zone. Only text can be wrong for its blanks, since lists and sizes lose theirs.
func slipIn(value string, isText bool) string {
	switch trimmed := strings.TrimSpace(value); {
	case len(trimmed) >= 2 && strings.ContainsAny(trimmed[:1], `"'`) && trimmed[0] == trimmed[len(trimmed)-1]:
		return "is in quotes"
	case strings.Contains(value, " #") || strings.Contains(value, "\t#"):
		return "ends with a comment"
	case isText && trimmed != value:
		return "begins or ends with a blank"
	}
	return ""
}

func trimEntries(f *pflag.Flag) error {
	list, ok := f.Value.(pflag.SliceValue)
	if !ok || f.Value.Type() != "stringSlice" {
		return nil
	}
	entries := list.GetSlice()
	for i, entry := range entries {
		entries[i] = strings.TrimSpace(entry)
	}
	given := len(entries)
	entries = slices.DeleteFunc(entries, func(entry string) bool { return entry == "" })
	if given > 0 && len(entries) == 0 { // No list may mean no limit, as for --backup-urls.
		return fmt.Errorf("--%s has only empty entries", f.Name)
	}
	return list.Replace(entries)
}
