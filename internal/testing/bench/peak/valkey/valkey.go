// Package valkey runs Valkey for the peak run, as durably as it can be run: three copies of
// each key, of which two have synced a write before it counts. Valkey still does less than
// Drover. It keeps all data in memory, and its reads are not linearizable across a failover.
package valkey

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/bench/peak"
)

// settings are where the servers differ from Valkey's defaults: for durability, or in its favour.
var settings = []string{
	"--bind", "127.0.0.1", "--appendonly", "yes", "--appendfsync", "always",
	"--save", "", "--rdbcompression", "no", // The log is enough, and values are incompressible.
	"--repl-diskless-sync-delay", "0",
	"--client-output-buffer-limit", "replica 4gb 0 0", // A replica that lags is not copied anew.
}

// Drive runs the plan against servers of the program valkey-server, whose logs it leaves in dir.
// Each of the cluster's nodes stands for one primary, and a replica of each of the other two.
func Drive(ctx context.Context, program, dir string, plan peak.Plan, stage func(string)) (*peak.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	c := &cluster{program: program, dir: dir}
	defer c.close()
	defer cancel()
	var primaries []*redis.Client
	for range peak.Nodes {
		primary, err := c.startShard(ctx, plan.Connections)
		if err != nil {
			return nil, err
		}
		primaries = append(primaries, primary.Client)
	}
	version, err := c.servers[0].info(ctx, "Server", "valkey_version")
	if err != nil {
		return nil, err
	}
	clients := []peak.Client{newClient(ctx, primaries, plan.Connections/peak.Nodes)}
	return peak.Drive(ctx, peak.Store{Name: "Valkey " + version, Clients: clients, CPUSeconds: c.cpuSeconds}, plan, stage)
}

type cluster struct {
	program, dir string
	servers      []*server
}

type server struct {
	*redis.Client
	port, dir string
	cmd       *exec.Cmd
}

func (c *cluster) startShard(ctx context.Context, connections int) (*server, error) {
	primary, err := c.start(ctx, connections)
	if err != nil {
		return nil, err
	}
	for range peak.Nodes - 1 {
		replica, err := c.start(ctx, 1, "--replicaof", "127.0.0.1", primary.port)
		if err == nil {
			err = replica.await(ctx, "Replication", "master_link_status", "up")
		}
		if err == nil {
			err = replica.await(ctx, "Persistence", "aof_rewrite_in_progress", "0")
		}
		if err != nil {
			return nil, err
		}
	}
	return primary, nil
}

func (c *cluster) start(ctx context.Context, connections int, flags ...string) (*server, error) {
	free, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	addr := free.Addr().(*net.TCPAddr)
	s := &server{port: strconv.Itoa(addr.Port), dir: filepath.Join(c.dir, fmt.Sprint("valkey", len(c.servers)+1))}
	if err := errors.Join(free.Close(), os.Mkdir(s.dir, 0o755)); err != nil {
		return nil, err
	}
	log, err := os.Create(s.dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	s.cmd = exec.CommandContext(ctx, c.program, slices.Concat([]string{"--port", s.port, "--dir", s.dir}, settings, flags)...)
	s.cmd.Stdout, s.cmd.Stderr = log, log
	if err := s.cmd.Start(); err != nil {
		return nil, err
	}
	// A write that the library sent again could land after a later one, which the check would call wrong.
	s.Client = redis.NewClient(&redis.Options{Addr: addr.String(), PoolSize: connections + 1, MaxRetries: -1, ReadTimeout: 3 * confirmWithin})
	c.servers = append(c.servers, s)
	return s, s.await(ctx, "Persistence", "loading", "0")
}

func (s *server) info(ctx context.Context, section, field string) (string, error) {
	all := s.InfoMap(ctx, section)
	return all.Item(section, field), all.Err()
}

func (s *server) await(ctx context.Context, section, field, want string) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for clock.Sleep(ctx, 50*time.Millisecond) {
		if got, err := s.info(ctx, section, field); err == nil && got == want {
			return nil
		}
	}
	return fmt.Errorf("%s did not become %s; see %s.log", field, want, s.dir)
}

// cpuSeconds includes the children that rewrite a server's log, once they have ended.
func (c *cluster) cpuSeconds(ctx context.Context) (sum float64, err error) {
	for _, s := range c.servers {
		all := s.InfoMap(ctx, "CPU")
		for _, field := range []string{"used_cpu_sys", "used_cpu_user", "used_cpu_sys_children", "used_cpu_user_children"} {
			seconds, err := strconv.ParseFloat(all.Item("CPU", field), 64)
			if err != nil {
				return 0, fmt.Errorf("see %s.log: %w", s.dir, errors.Join(all.Err(), err))
			}
			sum += seconds
		}
	}
	return sum, nil
}

// close waits for the servers, which the end of their context kills. It keeps the logs, and deletes the data.
func (c *cluster) close() {
	for _, s := range c.servers {
		s.Close()
		_ = s.cmd.Wait() // It reports the kill.
		os.RemoveAll(s.dir)
	}
}
