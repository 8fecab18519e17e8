package resp

import (
	"context"
	"fmt"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// estimateLife is how long plain INFO goes without asking for a new estimate of the keys. That asks all nodes, and libraries send INFO as they connect.
const estimateLife = 10 * time.Second

// figures are what only INFO needs.
type figures struct {
	commands atomic.Int64 // That have been answered.
	blocked  atomic.Int64 // Clients that wait for a key.

	mu      sync.Mutex
	askedAt time.Time
	keys    int64
	known   bool
}

// estimateKeys asks the cluster, and keeps the answer.
func (s *server) estimateKeys(ctx context.Context) (int64, error) {
	keys, err := s.Cluster.EstimateKeys(ctx)
	if f := &s.figures; err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.keys, f.known, f.askedAt = keys, true, time.Now()
	}
	return keys, err
}

// lastEstimate does not wait. If its answer is old, the next one will not be.
func (s *server) lastEstimate(ctx context.Context) (keys int64, known bool) {
	f := &s.figures
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.askedAt) >= estimateLife {
		f.askedAt = time.Now()
		go s.estimateKeys(ctx)
	}
	return f.keys, f.known
}

// usedMemory returns what the Go runtime holds.
func usedMemory() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

func (c *conn) info(args [][]byte) *command {
	asked := func(name string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return is(arg, name) })
	}
	s, thorough := c.server, asked("all") || asked("everything")
	all := len(args) == 0 || asked("default") || thorough
	sections := [][]string{
		{"Server", "redis_version:" + redisVersion, "redis_mode:standalone", "server_name:drover", "drover_version:" + s.Version},
		{"Clients", fmt.Sprint("connected_clients:", s.Connections.Load()), fmt.Sprint("blocked_clients:", s.figures.blocked.Load())},
		{"Memory", fmt.Sprint("used_memory:", usedMemory())},
		{"Persistence", "loading:0"},
		{"Stats", fmt.Sprint("total_connections_received:", s.lastID.Load()), fmt.Sprint("total_commands_processed:", s.figures.commands.Load())},
		{"Replication", "role:master"},
		{"Cluster", "cluster_enabled:0"},
	}
	if thorough || asked("Keyspace") {
		c.pipe.pause()
		_, err := s.estimateKeys(c.ctx)
		c.pipe.resume()
		if err != nil && asked("Keyspace") {
			return refusing(tryAgain + " " + err.Error())
		}
	}
	if all || asked("Keyspace") {
		if keys, known := s.lastEstimate(c.ctx); known {
			// Redis's expires and avg_ttl are left out, since nothing counts them.
			sections = append(sections, []string{"Keyspace", fmt.Sprint("db0:keys=", keys), fmt.Sprint("estimated_keys:", keys)})
		}
	}
	var texts []string
	for _, section := range sections {
		if all || asked(section[0]) {
			texts = append(texts, "# "+strings.Join(section, "\r\n")+"\r\n")
		}
	}
	return replying(appendBulk(nil, strings.Join(texts, "\r\n")))
}
