package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
)

func init() {
	register(getCommand(), putCommand(), delCommand(), scanCommand(), expireCommand(), persistCommand(), ttlCommand())
}

// requestWait bounds one get, put or delete.
const requestWait = 10 * time.Second

// dataCommand adds the flags of a Target to cmd, and has it call run with a client of that cluster.
func dataCommand(cmd *cobra.Command, run func(context.Context, *client.Client, []string) error) *cobra.Command {
	return dataCommandOn(TargetFlags(cmd), cmd, run)
}

// dataCommandOn is dataCommand for a command that has its target's flags already.
func dataCommandOn(t *Target, cmd *cobra.Command, run func(context.Context, *client.Client, []string) error) *cobra.Command {
	cmd.GroupID = groupData
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := t.Client(cmd.Context())
		if err != nil {
			return err
		}
		defer c.Close()
		switch err := run(cmd.Context(), c, args); {
		case errors.Is(err, client.ErrUnknown):
			return fmt.Errorf("%w; get the key to see whether it changed", err)
		case errors.Is(err, client.ErrNotApplied):
			return fmt.Errorf("%w; see `drover status`, and try again", err)
		default:
			return err
		}
	}
	return cmd
}

func getCommand() *cobra.Command {
	return existingKeyCommand(&cobra.Command{
		Use:     "get KEY",
		Short:   "Print a key's value; fail if it has none",
		Example: "  drover get greeting\n  drover get greeting --addr 10.0.0.1:7400 --certs certs/alice",
		Args:    ArgCount(1),
	}, func(ctx context.Context, c *client.Client, args []string) (bool, error) {
		value, found, err := c.Get(ctx, []byte(args[0]))
		if wire.IsHead(value) { // From a node of 0.5.0.
			return true, fmt.Errorf("the key holds a Redis %s; read it through the Redis port", wire.TypeOf(value))
		} else if found {
			_, err = stdout.Write(append(value, '\n'))
		}
		return found, err
	})
}

func putCommand() *cobra.Command {
	var ttl ttlValue
	cmd := dataCommand(&cobra.Command{
		Use:     "put KEY [VALUE]",
		Short:   "Set a key's value, durably",
		Example: "  drover put greeting hello\n  drover put -- balance -5\n  drover put photo < photo.jpg\n  drover put session/42 alice --ttl 30m",
		Args:    ArgCount(1, 2),
	}, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var value []byte
		if len(args) == 2 {
			value = []byte(args[1])
		} else if isTerminal(os.Stdin) {
			return errors.New("give a VALUE, or send one to standard input")
		} else {
			value, err = io.ReadAll(io.LimitReader(os.Stdin, client.MaxValueBytes+1))
			if err != nil {
				return err
			}
			if len(value) == 0 {
				// A script has more likely forgotten an argument than meant to store an empty value.
				return errors.New(`give a VALUE ("" for an empty one), or send one to standard input`)
			}
		}
		ctx, cancel := context.WithTimeout(ctx, requestWait)
		defer cancel()
		if ttl != 0 {
			return c.PutWithTTL(ctx, []byte(args[0]), value, time.Duration(ttl))
		}
		return c.Put(ctx, []byte(args[0]), value)
	})
	cmd.Flags().Var(&ttl, "ttl", "have the key expire after this long, such as 90s or 24h")
	return cmd
}

func delCommand() *cobra.Command {
	var span bool
	cmd := &cobra.Command{
		Use:     "del KEY | --range START END",
		Short:   "Delete a key, or all from START up to but not including END",
		Example: "  drover del greeting\n  drover del --range event/2025 event/2026",
		Args: func(cmd *cobra.Command, args []string) error {
			if span {
				return ArgCount(2)(cmd, args)
			}
			return ArgCount(1)(cmd, args)
		},
	}
	cmd.Flags().BoolVar(&span, "range", false, "delete a span of keys, not at one instant; an empty END is no bound")
	return dataCommand(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if span {
			deleted, err := c.DeleteRange(ctx, []byte(args[0]), []byte(args[1]))
			if errors.Is(err, client.ErrUnknown) {
				return fmt.Errorf("%v; run the command again", err)
			} else if err == nil {
				fmt.Fprintf(stdout, "Deleted %s.\n", count(int(deleted), "key"))
			}
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, requestWait)
		defer cancel()
		return c.Delete(ctx, []byte(args[0]))
	})
}
