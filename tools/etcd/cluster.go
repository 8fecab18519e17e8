package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/testing/bench/peak"
)

// settings are where the members differ from etcd's defaults, each in its favour
// or to let it run for long. It syncs its log, as Drover does.
var settings = []string{
	"--quota-backend-bytes=8589934592", // The most that etcd advises.
	"--auto-compaction-mode=periodic",
	"--auto-compaction-retention=1m", // At its peak it would fill the quota in minutes.
	"--log-level=error",              // It would log every request that queued for 100 ms.
}

type member struct {
	name, dir          string
	clientURL, peerURL string
	cmd                *exec.Cmd
}

type cluster []*member

// startCluster returns what must be closed, even with an error.
func startCluster(dir string, flags []string) (c cluster, err error) {
	urls, err := freeURLs(2 * peak.Nodes)
	if err != nil {
		return nil, err
	}
	var peers []string
	for i := range peak.Nodes {
		name := fmt.Sprintf("etcd%d", i+1)
		c = append(c, &member{name: name, dir: filepath.Join(dir, name), clientURL: urls[2*i], peerURL: urls[2*i+1]})
		peers = append(peers, name+"="+c[i].peerURL)
	}
	for _, m := range c {
		if err := m.start(strings.Join(peers, ","), flags); err != nil {
			return c, err
		}
	}
	return c, nil
}

func freeURLs(count int) (urls []string, err error) {
	for range count {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		urls = append(urls, "http://"+l.Addr().String())
	}
	return urls, nil
}

func (m *member) start(peers string, flags []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.Create(m.dir + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(self, slices.Concat([]string{
		"member", "--name", m.name, "--data-dir", m.dir, "--initial-cluster", peers,
		"--listen-client-urls", m.clientURL, "--advertise-client-urls", m.clientURL,
		"--listen-peer-urls", m.peerURL, "--initial-advertise-peer-urls", m.peerURL,
	}, settings, flags)...)
	// The share of cores is a local Drover node's. Drover also trades memory for
	// fewer collections, so etcd gets to do the same.
	cores := runtime.GOMAXPROCS(0)
	cmd.Env = append(os.Environ(), "GOGC=400", "GOMAXPROCS="+strconv.Itoa(min(cores, max(2, 2*cores/peak.Nodes))))
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	m.cmd = cmd
	return nil
}

// close keeps the logs, and deletes the data.
func (c cluster) close() {
	for _, m := range c {
		if m.cmd != nil {
			_ = m.cmd.Process.Kill() // Fails only if it has ended.
			_ = m.cmd.Wait()
			os.RemoveAll(m.dir)
		}
	}
}

func (c cluster) cpuSeconds(ctx context.Context) (sum float64, err error) {
	for _, m := range c {
		seconds, err := m.cpuSeconds(ctx)
		if err != nil {
			return 0, fmt.Errorf("%s (see %s.log): %w", m.name, m.dir, err)
		}
		sum += seconds
	}
	return sum, nil
}

func (m *member) cpuSeconds(ctx context.Context) (float64, error) {
	const metric = "process_cpu_seconds_total"
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.clientURL+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if value, ok := strings.CutPrefix(lines.Text(), metric+" "); ok {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("there is no metric %s", metric)
}
