package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
)

// A Node is one node's place in a cluster, and its process if it has one. The
// exported fields may be changed while it is not running.
type Node struct {
	Index              int // From 0. Not a NodeID, which the cluster gives out.
	Dir, LogFile       string
	Listen, RESP, HTTP string
	Advertise          string // What others dial; empty for Listen.
	Zone               string
	Binary             string   // The program that it runs, and that Run uses.
	Flags, Env         []string // These win over what the cluster would choose.

	cluster *Cluster
	mu      sync.Mutex
	process *process // The latest; nil before the first start.
}

type process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error // Set before done is closed.
}

func (n *Node) String() string { return fmt.Sprintf("node%d", n.Index+1) }

// ID returns the ID of the store in Dir: zero before it has joined, and a new
// one after its disk was lost.
func (n *Node) ID() ranges.NodeID {
	id, _ := identity.Read(n.Dir)
	return id.Node
}

// Start starts the process, and does not wait for it to serve.
func (n *Node) Start() error {
	cmd := exec.Command(n.Binary, n.args()...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(n.cluster.procs()), "DROVER_CERTS="+n.cluster.nodeCerts)
	cmd.Env = slices.Concat(cmd.Env, n.layoutEnv(), n.Env)
	// In a group of its own, the node does not see the terminal's Ctrl-C. And
	// if it is paused when this process dies, the kernel wakes it to hang up.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return fmt.Errorf("%v is already running", n)
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	// The pipe stays open for as long as this process lives, however it ends.
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := startOn(n.cluster.opts.Cores, cmd); err != nil {
		return fmt.Errorf("start %v: %w", n, err)
	}
	p := &process{cmd: cmd, done: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.done)
	}()
	// Now and then an earlier release stands still at its start, until its read of the pipe returns. See journal/bugs/start-stands-still.md.
	time.AfterFunc(time.Second, func() { _, _ = stdin.Write([]byte{'\n'}) }) // Fails only if the process has ended.
	n.process = p
	return nil
}

// Mixed is an Options.Layout. Of each three nodes one is on shelves, one keeps to Pebble's layout, and one converts at its first restart.
const Mixed = "mixed"

// layoutEnv uses variables, which an earlier release ignores. It would refuse flags.
func (n *Node) layoutEnv() []string {
	layout := cmp.Or(n.cluster.opts.Layout, os.Getenv("DROVER_LAYOUT"))
	switch {
	case layout == "":
		return nil
	case layout != Mixed:
		return []string{"DROVER_LAYOUT=" + layout}
	case n.Index%3 == 0:
		return []string{"DROVER_LAYOUT=shelves"}
	}
	return []string{"DROVER_LAYOUT=pebble", fmt.Sprint("DROVER_CONVERT=", n.Index%3 == 2 && n.ID() != 0)}
}

func (n *Node) args() []string {
	var join []string
	for _, peer := range n.cluster.Nodes() {
		join = append(join, cmp.Or(peer.Advertise, peer.Listen))
	}
	if slices.Contains(n.Flags, "--join") { // Lists add up.
		join = nil
	}
	return append([]string{
		"node", "--exit-with-stdin", "--dir", n.Dir, "--listen", n.Listen, "--resp", n.RESP, "--http", n.HTTP,
		"--advertise", n.Advertise, "--zone", n.Zone, "--join", strings.Join(join, ","),
		"--memory", strconv.FormatInt(n.cluster.memory(), 10),
	}, n.Flags...)
}

// WaitReady returns when the node has joined and serves, or would if another node were
// up, or has exited.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitFor(ctx, "/readyz") }

func (n *Node) waitFor(ctx context.Context, path string) error {
	for !n.answers(ctx, path) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%v is not ready (see %s): %w", n, n.LogFile, ctx.Err())
		case <-n.Exited():
			return fmt.Errorf("%v exited: %s", n, n.LastWords())
		case <-time.After(time.Duration(max(10, 3*(n.cluster.peak()-20))) * time.Millisecond): // Hundreds of nodes would get no CPU.
		}
	}
	return nil
}

// answers checks who answers, since another program may have taken the port.
func (n *Node) answers(ctx context.Context, path string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	resp, err := n.Get(ctx, path)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body) // A failed read only makes the node seem not to have started.
	started := resp.StatusCode == http.StatusOK || (bytes.Contains(body, []byte("cut off")) && n.runsAlone())
	return started && resp.Header.Get("Drover-Pid") == strconv.Itoa(n.PID())
}

// runsAlone does not count a node that waits to join, which is no peer.
func (n *Node) runsAlone() bool {
	return !slices.ContainsFunc(n.cluster.Nodes(), func(other *Node) bool { return other != n && other.Running() && other.ID() != 0 })
}

// Run runs a drover command against this node alone.
func (n *Node) Run(ctx context.Context, args ...string) (string, error) {
	return n.cluster.run(ctx, n.Binary, []string{n.Listen}, args)
}

// Stop sends SIGTERM and waits for the exit. If ctx ends first, it kills.
func (n *Node) Stop(ctx context.Context) error {
	p := n.current()
	if !p.running() {
		return nil
	}
	p.signal(syscall.SIGTERM)
	p.signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%v did not stop, and was killed: %w", n, ctx.Err())
	}
	if p.err != nil {
		return fmt.Errorf("%v: %w: %s", n, p.err, n.LastWords())
	}
	return nil
}

// Kill is kill -9. It returns when the process is gone.
func (n *Node) Kill() {
	if p := n.current(); p.running() {
		p.signal(syscall.SIGKILL)
		<-p.done
	}
}

// TokenDir returns the node's --token-dir, or nothing if it has the usual one.
func (n *Node) TokenDir() string {
	if i := slices.Index(n.Flags, "--token-dir"); i >= 0 {
		return n.Flags[i+1]
	}
	return ""
}

// LoseToken makes the next start of a node that is down look like one after a reboot.
func (n *Node) LoseToken() error {
	tokens, err := identity.OpenTokenDir(n.TokenDir())
	if err != nil {
		return err
	}
	defer tokens.Close()
	return tokens.Delete(n.Dir)
}

// Restart stops the node gracefully if it runs, starts it, and waits for it.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Stop(ctx); err != nil {
		return err
	}
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// Pause freezes the process, with its connections open, until Resume.
func (n *Node) Pause() { n.current().signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.current().signal(syscall.SIGCONT) }

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.current().running() }

// PID returns the process's ID, or zero if it is not running.
func (n *Node) PID() int {
	if p := n.current(); p.running() {
		return p.cmd.Process.Pid
	}
	return 0
}

// Exited returns a channel that is closed once the latest process has ended.
func (n *Node) Exited() <-chan struct{} {
	if p := n.current(); p != nil {
		return p.done
	}
	never := make(chan struct{})
	close(never)
	return never
}

// Crashed returns an error if the latest process ended neither cleanly nor by
// SIGKILL: it panicked, or met something fatal.
func (n *Node) Crashed() error {
	p := n.current()
	if p == nil || p.running() || p.err == nil {
		return nil
	}
	if exit, ok := errors.AsType[*exec.ExitError](p.err); ok {
		if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signal() == syscall.SIGKILL {
			return nil
		}
	}
	return fmt.Errorf("%v: %w: %s", n, p.err, n.LastWords())
}

// Misread returns an error if the node has ever dropped a link because it could not read another's message.
func (n *Node) Misread() error {
	log, _ := os.ReadFile(n.LogFile) // A node that has never run has none.
	for line := range bytes.Lines(log) {
		if bytes.Contains(line, []byte(`msg="dropped a connection" peer=`)) && bytes.Contains(line, []byte(codec.ErrMalformed.Error())) {
			return fmt.Errorf("%v: %s", n, bytes.TrimSpace(line))
		}
	}
	return nil
}

// LastWords returns the line of the log that best says why the node ended.
func (n *Node) LastWords() string {
	log, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	for i := len(lines) - 1; i >= 0 && !strings.HasPrefix(lines[i], "time="); i-- {
		if strings.HasPrefix(lines[i], "panic: ") || strings.HasPrefix(lines[i], "fatal error: ") {
			return lines[i]
		}
	}
	return strings.TrimPrefix(strings.TrimPrefix(lines[len(lines)-1], "drover: "), "drover-lab: ")
}

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

func (p *process) signal(sig syscall.Signal) {
	if p != nil {
		_ = p.cmd.Process.Signal(sig) // Fails only if the process has ended.
	}
}
