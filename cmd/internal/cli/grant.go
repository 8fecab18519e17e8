package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/cluster/api"
)

func init() { register(grantCommand()) }

func grantCommand() *cobra.Command {
	var read, write []string
	var none, asJSON bool
	cmd := &cobra.Command{
		Use:   "grant [NAME --read PREFIX --write PREFIX | NAME --none]",
		Short: "List which keys each credential of the role limited may use, or change that",
		Long: `List which keys each credential of the role limited may use, or change that.

A grant replaces the name's last, and serves both its certificate and its password, on open
connections too. It has no effect on any other role. The list is the commands that make it again.`,
		Example: "  drover grant shop --write shop/ --write bull:shop: --read catalog/\n  drover grant shop --none\n  drover grant",
		Args: func(cmd *cobra.Command, args []string) error {
			if changes := none || len(read)+len(write) > 0; changes != (len(args) > 0) {
				return UsageError(cmd, errors.New("give a NAME along with --read, --write or --none, or neither to list all grants"))
			}
			return ArgCount(0, 1)(cmd, args)
		},
	}
	cmd.Flags().StringArrayVar(&read, "read", nil, "let it read the keys that begin with `PREFIX`; may be repeated")
	cmd.Flags().StringArrayVar(&write, "write", nil, "let it read and write the keys that begin with `PREFIX`; may be repeated")
	cmd.Flags().BoolVar(&none, "none", false, "take the grant away")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the list as JSON")
	for _, other := range []string{"read", "write", "json"} {
		cmd.MarkFlagsMutuallyExclusive("none", other)
	}
	return adminCommand(cmd, func(ctx context.Context, c api.Cluster, args []string) error {
		if len(args) == 0 {
			return listGrants(ctx, c, asJSON)
		}
		g := api.Grant{Name: args[0]}
		for _, prefix := range read {
			g.Read = append(g.Read, api.Key(prefix))
		}
		for _, prefix := range write {
			g.Write = append(g.Write, api.Key(prefix))
		}
		return announce(ctx, c, "telling the nodes", "will serve no limited credential until back",
			func() (api.Announced, error) { return c.Grant(ctx, g) })
	})
}

func listGrants(ctx context.Context, c api.Cluster, asJSON bool) error {
	grants, err := askState(ctx, c, c.Grants)
	if err != nil {
		return err
	} else if asJSON {
		return PrintJSON(stdout, grants)
	}
	for _, g := range grants {
		line := "drover grant " + g.Name
		for _, prefix := range g.Write {
			line += " --write " + shellWord(string(prefix))
		}
		for _, prefix := range g.Read {
			line += " --read " + shellWord(string(prefix))
		}
		fmt.Fprintln(stdout, line)
	}
	return nil
}

var plainWord = regexp.MustCompile(`^[A-Za-z0-9_./:@-]+$`)

// shellWord quotes text for bash, and so that it cannot steer a terminal.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	} else if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	word := "$'"
	for _, b := range []byte(text) {
		word += fmt.Sprintf(`\x%02x`, b)
	}
	return word + "'"
}
