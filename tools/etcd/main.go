// Etcd is the other half of `drover-lab bench peak`: it runs three real etcd members,
// drives them with the same loop as Drover, and prints the outcome as JSON. It is a
// module of its own, so that Drover does not depend on etcd.
//
//	etcd drive DIR PLAN [MEMBER FLAGS]
//	etcd member FLAGS
//
// Both end when their standard input does, so that neither outlives its parent.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"

	"github.com/drover-kv/drover/internal/testing/bench/peak"
)

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) >= 1 && args[0] == "member":
		go afterStdin(func() { os.Exit(1) })
		etcdmain.Main(args)
	case len(args) >= 3 && args[0] == "drive":
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		go afterStdin(stop)
		err = drive(ctx, args[1], args[2], args[3:])
	default:
		err = errors.New("this program is run by `drover-lab bench peak`")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func afterStdin(do func()) {
	_, _ = io.Copy(io.Discard, os.Stdin) // An error ends it too.
	do()
}

func drive(ctx context.Context, dir, planJSON string, flags []string) error {
	var plan peak.Plan
	if err := json.Unmarshal([]byte(planJSON), &plan); err != nil {
		return err
	}
	members, err := startCluster(dir, flags)
	defer members.close()
	if err != nil {
		return err
	}
	store := peak.Store{Name: "etcd " + version.Version, CPUSeconds: members.cpuSeconds}
	for i := range plan.Connections {
		m := members[i%len(members)]
		c, err := connect(ctx, m.clientURL)
		if err != nil {
			return fmt.Errorf("%s does not answer (see %s.log): %w", m.name, m.dir, err)
		}
		defer c.Close()
		store.Clients = append(store.Clients, client{c})
	}
	outcome, err := peak.Drive(ctx, store, plan, func(stage string) { fmt.Fprintln(os.Stderr, stage) })
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(outcome)
}

// connect returns one connection, once a read through it has been answered.
func connect(ctx context.Context, url string) (*clientv3.Client, error) {
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	if _, err := c.Get(ctx, "ready"); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

type client struct{ kv clientv3.KV }

func (c client) Put(ctx context.Context, key, value []byte) error {
	_, err := c.kv.Put(ctx, string(key), string(value))
	return err
}

func (c client) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	resp, err := c.kv.Get(ctx, string(key))
	if err != nil || len(resp.Kvs) == 0 {
		return nil, false, err
	}
	return resp.Kvs[0].Value, true, nil
}
