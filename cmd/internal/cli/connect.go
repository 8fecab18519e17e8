package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

const (
	// startupWait is how long a command waits for a node that is still starting.
	startupWait = 5 * time.Second
	// answerWait bounds one attempt of a call that changes nothing.
	answerWait = 15 * time.Second
)

// A Target is the cluster that a command talks to.
type Target struct {
	addrs []string
	certs string
	TLS   *tls.Config // Set by Addresses.

	mu    sync.Mutex
	first transport.Member // The first that Dial has reached, once it has been compared with the list.
}

// TargetFlags adds the flags that say where the cluster is.
func TargetFlags(cmd *cobra.Command) *Target {
	t := new(Target)
	cmd.Flags().StringSliceVar(&t.addrs, "addr", nil, "the --listen `addresses` of some nodes (default: the cluster of drover up)")
	cmd.Flags().StringVar(&t.certs, "certs", "", "your `directory` from drover certs client, if the cluster uses TLS")
	return t
}

// Addresses checks the flags, and returns the nodes to try.
func (t *Target) Addresses() ([]string, error) {
	keys, err := certs.Open(t.certs, nil)
	if err != nil {
		return nil, fmt.Errorf("--certs: %w", err)
	}
	t.TLS = keys.Dialing()
	if len(t.addrs) == 0 {
		return localcluster.FixedAddrs(3), nil
	}
	for _, addr := range t.addrs {
		if strings.Contains(addr, "@") { // Other errors would quote the password.
			return nil, errors.New("--addr takes only HOST:PORT, with no user or password; a role comes from --certs")
		} else if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("--addr %q is not HOST:PORT", addr)
		}
	}
	return t.addrs, nil
}

// Admin returns a client of the cluster's administrative interface.
func (t *Target) Admin() (*api.Client, error) {
	addrs, err := t.Addresses()
	if err != nil {
		return nil, err
	}
	return api.NewClient(addrs, t.Dial), nil
}

// Dial opens a control connection to a node. Addresses must have been called. All of a command's connections are to one cluster.
func (t *Target) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, member, err := transport.DialMember(ctx, addr, t.TLS)
	if err != nil || member.Cluster == 0 {
		return conn, err
	}
	if err := t.admit(ctx, member); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (t *Target) admit(ctx context.Context, member transport.Member) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.first.Cluster != 0 {
		return t.first.Compare(member)
	}
	err := transport.Dialer(nil).CompareList(ctx, member, t.addrs, t.TLS)
	if errors.Is(err, transport.ErrTwoClusters) {
		return api.Errorf(api.Invalid, "%v", err) // So that no other address is tried.
	} else if err == nil {
		t.first = member
	}
	return err
}

// Client returns a client of the cluster's keys.
func (t *Target) Client(ctx context.Context) (*client.Client, error) {
	addrs, err := t.Addresses()
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, addrs, client.WithTLS(t.TLS))
	if errors.Is(err, transport.ErrTwoClusters) {
		return nil, err
	} else if err != nil {
		return nil, t.advise(unreachable(err))
	}
	return c, nil
}

// router is Client for a command that makes requests which the public client cannot.
func (t *Target) router(ctx context.Context) (*router.Router, error) {
	addrs, err := t.Addresses()
	if err != nil {
		return nil, err
	}
	r := router.New(router.Config{Seeds: addrs, TLS: t.TLS})
	if err := r.Connect(ctx); err != nil {
		r.Close()
		return nil, t.advise(unreachable(err))
	}
	r.Follow(ctx)
	return r, nil
}

// adminCommand adds the flags of a Target to cmd, and has it call run with that cluster's API.
func adminCommand(cmd *cobra.Command, run func(context.Context, api.Cluster, []string) error) *cobra.Command {
	t := TargetFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := t.Admin()
		if err != nil {
			return err
		}
		defer c.Close()
		return t.advise(run(cmd.Context(), c, args))
	}
	return cmd
}

// Ask makes a call that changes nothing. It retries for a few seconds while the cluster is
// starting or is electing a planner.
func Ask[T any](ctx context.Context, question func(context.Context) (T, error)) (T, error) {
	return onceStarted(ctx, func() (T, error) {
		attempt, cancel := context.WithTimeout(ctx, answerWait)
		defer cancel()
		return question(attempt)
	})
}

// askState is Ask for a question that a node also answers if it is cut off. Asking for the status
// first picks the node that sees the most. If even that one has no planner, the user is told.
func askState[T any](ctx context.Context, c api.Cluster, question func(context.Context) (T, error)) (T, error) {
	return withStatus(ctx, c, func(api.Status) (T, error) { return Ask(ctx, question) })
}

// withStatus is askState for questions that depend on the status.
func withStatus[T any](ctx context.Context, c api.Cluster, ask func(api.Status) (T, error)) (answer T, _ error) {
	status, err := Ask(ctx, c.Status)
	if err != nil {
		return answer, err
	}
	answer, err = ask(status)
	if err == nil && status.Planner == 0 {
		fmt.Fprintln(os.Stderr, "drover:", oneNodesView)
	}
	return answer, err
}

const oneNodesView = "no node in --addr reaches a planner, so this is one node's view. If that node is cut off, " +
	"it may be old, and what it calls down may serve: put the other nodes in --addr before you act on it"

// onceStarted repeats a call for a few seconds, while it finds the cluster unavailable.
func onceStarted[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		answer, err := call()
		if code := api.CodeOf(err); code != api.Unavailable && code != api.NotBootstrapped {
			return answer, err
		}
		if time.Since(began) > startupWait || !clock.Sleep(ctx, 50*time.Millisecond) {
			if _, fromNode := errors.AsType[*api.Error](err); !fromNode {
				err = unreachable(err)
			}
			return answer, err
		}
	}
}

// change waits a few seconds for the cluster's status to be current, and then calls do once, while
// a spinner shows doing. A change that fails may have happened, so it is not retried.
func change(ctx context.Context, c api.Cluster, doing string, do func() error) error {
	defer startSpinner(doing).stop()
	for began := time.Now(); ; {
		status, err := Ask(ctx, c.Status)
		if err != nil {
			return err
		}
		if status.Stale == "" || time.Since(began) > startupWait || !clock.Sleep(ctx, 50*time.Millisecond) {
			return cmp.Or(ctx.Err(), do())
		}
	}
}

// announce is change for what every node is told. It names those that did not answer, and what they do meanwhile.
func announce(ctx context.Context, c api.Cluster, doing, meanwhile string, do func() (api.Announced, error)) error {
	var told api.Announced
	err := change(ctx, c, doing, func() (err error) {
		told, err = do()
		return err
	})
	if len(told.Unheard) > 0 {
		fmt.Fprintf(os.Stderr, "drover: done, but %s did not answer, and %s\n", strings.Trim(fmt.Sprint(told.Unheard), "[]"), meanwhile)
	}
	return err
}

var errNoAnswer = errors.New("no node answers")

// unreachable explains a failure to connect to any node.
func unreachable(err error) error {
	// The router reports each node's failure as text, so there is no type to test.
	if strings.Contains(err.Error(), "certificate") {
		return fmt.Errorf("%w; check --certs, which needs a directory from this cluster's `drover certs client`", err)
	}
	return fmt.Errorf("%w (%s)", errNoAnswer, strings.TrimPrefix(err.Error(), "drover: "))
}

// advise adds what to do if err says that no node answers, which depends on whether the user named any.
func (t *Target) advise(err error) error {
	switch {
	case !errors.Is(err, errNoAnswer):
		return err
	case len(t.addrs) == 0:
		return fmt.Errorf("%w; start a cluster with `drover up`, or give --addr", err)
	}
	return fmt.Errorf("%w; only %s was tried, so put the --listen address of any node that is up in --addr or DROVER_ADDR", err, strings.Join(t.addrs, ","))
}
