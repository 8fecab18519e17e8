package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/bytesize"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/net/certs"
)

// Options describe a cluster. The zero value is three nodes of this program, on
// free ports, in a directory that Close deletes.
type Options struct {
	Binary string // The drover or drover-lab program.
	Dir    string // Holds node1/, node1.log, node2/, ... Close keeps it.
	Nodes  int    // How many to start. All that Dir already holds start too.

	// FixedPorts puts the nodes on DefaultAddr and the ports after it.
	FixedPorts bool

	// TLS secures every port, with certificates that are made in Dir.
	TLS bool

	Zones []string // Dealt to the nodes in turn.
	Flags []string // More flags for every node.
	Env   []string // More NAME=value for every node.

	// Layout is the nodes' --layout, or Mixed. Unless set, it is DROVER_LAYOUT's, so that any test can be run on shelves.
	Layout string

	// Peak is the most nodes that will run at once, if more than Nodes. Cores
	// and memory are shared out among that many.
	Peak int

	// Cores confines the nodes to these, on Linux. If it is empty, they have those of this process.
	Cores []int

	// Prepare may change a node's fields before its first start, for example
	// to have it advertise a proxy.
	Prepare func(*Node) error
}

// A Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	opts      Options
	temporary bool

	nodeCerts, adminCerts string // Empty without TLS.
	keys                  *certs.Keyring

	mu    sync.Mutex
	nodes []*Node
	ports portPool
}

// Start starts a cluster, bootstraps it unless Dir already holds one, and returns
// when every node has joined. Ranges may still be short of replicas: see Wait.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	c, err := New(opts)
	if err != nil {
		return nil, err
	}
	if err := c.boot(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// New lays a cluster out, and starts nothing.
func New(opts Options) (c *Cluster, err error) {
	c = &Cluster{opts: opts, temporary: opts.Dir == ""}
	if opts.Binary == "" {
		c.opts.Binary, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	if c.temporary {
		c.opts.Dir, err = os.MkdirTemp("", "drover-")
	} else {
		err = os.MkdirAll(opts.Dir, 0o755)
	}
	if err != nil {
		return nil, err
	}
	if opts.TLS {
		if err := c.secure(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	if opts.Nodes == 0 {
		c.opts.Nodes = 3
	}
	for exists(c.nodeDir(c.opts.Nodes)) {
		c.opts.Nodes++
	}
	if _, err := c.layOut(c.opts.Nodes); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) boot(ctx context.Context) error {
	nodes := c.Nodes()
	bootstrapped := slices.ContainsFunc(nodes, func(n *Node) bool { return n.ID() != 0 })
	if err := each(nodes, (*Node).Start); err != nil {
		return err
	}
	if err := each(nodes, func(n *Node) error { return n.waitFor(ctx, "/healthz") }); err != nil {
		return err
	}
	if !bootstrapped {
		if _, err := nodes[0].Run(ctx, "init"); err != nil {
			return err
		}
	}
	return each(nodes, func(n *Node) error { return n.WaitReady(ctx) })
}

// Add starts count more nodes at once, and returns when they have joined.
func (c *Cluster) Add(ctx context.Context, count int) ([]*Node, error) {
	added, err := c.layOut(count)
	if err != nil {
		return nil, err
	}
	return added, each(added, func(n *Node) error {
		if err := n.Start(); err != nil {
			return err
		}
		return n.WaitReady(ctx)
	})
}

func (c *Cluster) layOut(count int) ([]*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := len(c.nodes)
	for i := first; i < first+count; i++ {
		n := &Node{
			Index: i, Dir: c.nodeDir(i), LogFile: c.nodeDir(i) + ".log", Binary: c.opts.Binary, cluster: c,
			Flags: slices.Clone(c.opts.Flags), Env: slices.Clone(c.opts.Env),
		}
		if len(c.opts.Zones) > 0 {
			n.Zone = c.opts.Zones[i%len(c.opts.Zones)]
		}
		if err := c.ports.assign(n, c.opts.FixedPorts); err != nil {
			return nil, err
		}
		if c.opts.Prepare != nil {
			if err := c.opts.Prepare(n); err != nil {
				return nil, err
			}
		}
		c.nodes = append(c.nodes, n)
	}
	return slices.Clone(c.nodes[first:]), nil
}

func (c *Cluster) nodeDir(index int) string {
	return filepath.Join(c.opts.Dir, fmt.Sprintf("node%d", index+1))
}

// Dir returns the directory that holds the nodes' data and logs.
func (c *Cluster) Dir() string { return c.opts.Dir }

// Nodes returns all nodes, running or not, ordered by Index.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node with the given Index.
func (c *Cluster) Node(index int) *Node { return c.Nodes()[index] }

// ByID returns the node whose store now has the given ID, or nil.
func (c *Cluster) ByID(id ranges.NodeID) *Node {
	for _, n := range c.Nodes() {
		if n.ID() == id {
			return n
		}
	}
	return nil
}

// Addrs returns every node's Listen address.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Listen)
	}
	return addrs
}

// Run runs a drover command against the cluster, and returns what it printed.
func (c *Cluster) Run(ctx context.Context, args ...string) (string, error) {
	return c.run(ctx, c.opts.Binary, c.Addrs(), args)
}

func (c *Cluster) run(ctx context.Context, binary string, addrs, args []string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append(append(os.Environ(), c.opts.Env...), "DROVER_ADDR="+strings.Join(addrs, ","), "DROVER_CERTS="+c.adminCerts)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%s: %s (%w)", args[0], strings.TrimSpace(stderr.String()), err)
	}
	return stdout.String(), nil
}

// Wait returns when every range has a leader and all its voters.
func (c *Cluster) Wait(ctx context.Context) error {
	timeout := time.Hour
	if deadline, ok := ctx.Deadline(); ok {
		// Ending first lets the command say what it was still waiting for.
		timeout = time.Until(deadline) * 9 / 10
	}
	_, err := c.Run(ctx, "wait", "--timeout", timeout.String())
	return err
}

// Stop ends every node gracefully. The cluster must still be closed.
func (c *Cluster) Stop(ctx context.Context) error {
	return each(c.Nodes(), func(n *Node) error { return n.Stop(ctx) })
}

// Kill ends every node at once, as kill -9 does.
func (c *Cluster) Kill() {
	_ = each(c.Nodes(), func(n *Node) error { n.Kill(); return nil })
}

// Close kills every node, frees the ports, and deletes a temporary directory.
func (c *Cluster) Close() error {
	c.Kill()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ports.release()
	if c.temporary {
		return os.RemoveAll(c.opts.Dir)
	}
	return nil
}

// procs is each node's GOMAXPROCS. Given every core, each of many processes
// would keep threads spinning in search of work, and delay all the others.
func (c *Cluster) procs() int {
	cores := cmp.Or(len(c.opts.Cores), runtime.GOMAXPROCS(0))
	return min(cores, max(2, 2*cores/c.peak()))
}

// memory is each node's share of half the machine, up to a node's default.
func (c *Cluster) memory() int64 {
	return min(max(bytesize.Memory()/2/int64(c.peak()), 256<<20), 4<<30)
}

func (c *Cluster) peak() int { return max(c.opts.Peak, len(c.Nodes())) }

func each(nodes []*Node, do func(*Node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
