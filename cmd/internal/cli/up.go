package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func init() { register(upCommand()) }

func upCommand() *cobra.Command {
	var opts localcluster.Options
	var freePorts bool
	cmd := &cobra.Command{
		Use:     "up [-- NODE FLAGS]",
		GroupID: GroupRun,
		Short:   "Run a cluster on this machine, until Ctrl-C",
		Long: `Run a cluster on this machine, one process per node, until Ctrl-C.

Run again, it has its data. Run again with more nodes, it grows.`,
		Example: "  drover up\n  drover up --nodes 5 --dir /tmp/herd -- --memory 1GiB",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return UsageError(cmd, fmt.Errorf("unexpected argument %q", args[0]))
			}
			if opts.Nodes < 1 || opts.Dir == "" {
				return UsageError(cmd, errors.New("a cluster needs a --dir, and --nodes of at least 1"))
			}
			opts.Flags, opts.FixedPorts = args, !freePorts
			return up(cmd.Context(), opts)
		},
	}
	cmd.Flags().IntVar(&opts.Nodes, "nodes", 3, "how many nodes to run; all that --dir already holds run too")
	cmd.Flags().StringVar(&opts.Dir, "dir", "drover-data", "the `directory` for the nodes' data and logs")
	cmd.Flags().StringSliceVar(&opts.Zones, "zones", nil, "`zones` to deal to the nodes in turn")
	cmd.Flags().BoolVar(&opts.TLS, "tls", false, "secure every port, with certificates that are made in --dir")
	cmd.Flags().BoolVar(&freePorts, "free-ports", false, "use any free ports, so as to run beside another cluster")
	return cmd
}

func up(ctx context.Context, opts localcluster.Options) error {
	c, err := startSettled(ctx, opts)
	if err != nil {
		return err
	}
	defer c.Close()
	printUp(c, opts.FixedPorts)

	// The others stay up when one ends, so that anyone can try killing a node.
	var running sync.WaitGroup
	for _, n := range c.Nodes() {
		running.Go(func() {
			select {
			case <-ctx.Done():
			case <-n.Exited():
				fmt.Fprintf(os.Stderr, "%v has exited; its log is %s\n", n, n.LogFile)
			}
		})
	}
	running.Wait()
	if ctx.Err() == nil {
		return errors.New("every node has exited; see their logs")
	}
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), 20*time.Second)
	defer cancel()
	if err := c.Stop(stopping); err != nil {
		return err
	}
	fmt.Printf("\nStopped. The data stays in %s.\n", c.Dir())
	return nil
}

func startSettled(ctx context.Context, opts localcluster.Options) (*localcluster.Cluster, error) {
	defer startSpinner("starting the nodes").stop()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	c, err := localcluster.Start(ctx, opts)
	if err != nil || len(c.Nodes()) < 3 {
		return c, err
	}
	// If a node was lost, its replicas may take long to replace, and the cluster can serve meanwhile.
	settling, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := c.Wait(settling); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "\rSome ranges are still short of replicas; see `drover status`.")
	}
	return c, nil
}

func printUp(c *localcluster.Cluster, fixedPorts bool) {
	fmt.Printf("Drover is up, with its data and logs in %s.\n\n", c.Dir())
	t := newTable(os.Stdout, "NODE", "PID", "ADDRESS", "REDIS", "DASHBOARD", "LOG")
	for _, n := range c.Nodes() {
		t.row(n.ID(), n.PID(), n.Listen, n.RESP, n.URL(), filepath.Base(n.LogFile))
	}
	t.Flush()
	fmt.Println("\nIn another terminal, try:")
	if !fixedPorts {
		fmt.Printf("  export DROVER_ADDR=%s\n", c.Node(0).Listen)
	}
	redis := "redis-cli -u redis://" + c.Node(0).RESP
	if dir := c.AdminCerts(); dir != "" {
		fmt.Printf("  export DROVER_CERTS=%s\n", dir)
		fmt.Printf("  drover certs password me --role read-only --ca %s    # for the dashboard\n", c.AuthorityDir())
		redis += " --tls --cacert $DROVER_CERTS/ca.crt --cert $DROVER_CERTS/tls.crt --key $DROVER_CERTS/tls.key"
	}
	fmt.Printf("  drover put greeting hello\n  %s get greeting\n  drover status\n\n", redis)
	fmt.Printf("The dashboard is at %s. Ctrl-C stops the cluster.\n", c.Node(0).URL())
}
