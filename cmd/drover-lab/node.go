package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/server/node"
	"github.com/drover-kv/drover/internal/testing/faultinject"
)

// nodeCommand is drover's, with a few more flags. They are flags, which drover refuses, so
// that a test that starts the wrong program cannot pass for want of its faults.
func nodeCommand() *cobra.Command {
	var (
		proxy      string
		nameServer string
		readDelay  time.Duration
		ownMachine bool
		beat       time.Duration
	)
	cmd := cli.NodeCommand(func(cfg *node.Config) (err error) {
		if nameServer != "" {
			faultinject.UseNameServer(nameServer)
		}
		cfg.Platform, err = faultinject.Platform(cfg.Dir, proxy, readDelay, ownMachine)
		cfg.Platform.Beat = beat
		return err
	})
	cmd.Flags().StringVar(&proxy, faultinject.ProxyFlag, "", "the `address` of the test that decides this node's faults")
	cmd.Flags().DurationVar(&readDelay, "read-delay", 0, "add this to every read of a data file, as a slower disk would")
	cmd.Flags().DurationVar(&beat, "beat", 0, "make rounds this far apart, whatever the load; a negative time means never (default: the node chooses)")
	cmd.Flags().BoolVar(&ownMachine, faultinject.OwnMachineFlag, false, "take the other nodes and the clients on this machine to have clocks of their own")
	cmd.Flags().StringVar(&nameServer, faultinject.NameServerFlag, "", "the `address` of the name server to ask, in place of the machine's")
	return cmd
}
