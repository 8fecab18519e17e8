package node

import (
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/drover-kv/drover/internal/server/resp"
)

// A redisMeter takes the Redis port's measurements, from any goroutine. They are of what clients
// see: a command that the node had to retry counts once, with all of its time.
type redisMeter struct {
	connections atomic.Int64
	commands    map[string]prometheus.Counter // By resp.Replies.Command.
	errors      map[string]prometheus.Counter // By resp.Replies.Error.
	read, write *timing
	unserved    *atomic.Int64 // Commands that ended in TRYAGAIN or UNKNOWN, for the dashboard.
}

func newRedisMeter(registry prometheus.Registerer, unserved *atomic.Int64) *redisMeter {
	commands, errors := map[string]string{"": "other"}, map[string]string{}
	for _, name := range resp.Commands() {
		commands[name] = name
	}
	for _, word := range resp.Errors() {
		errors[word] = strings.ToLower(word)
	}
	factory := promauto.With(registry)
	const duration, durationHelp = "drover_redis_command_duration_seconds", "Redis commands that succeeded, from their reading until their reply is ready to leave."
	m := &redisMeter{
		unserved: unserved,
		commands: counters(factory, "drover_redis_commands_total", "Redis commands answered, with or without an error.", "command", commands),
		errors:   counters(factory, "drover_redis_errors_total", "Error replies to Redis commands, by their first word.", "error", errors),
		read:     newTiming(registry, duration, durationHelp, prometheus.Labels{"kind": "read"}),
		write:    newTiming(registry, duration, durationHelp, prometheus.Labels{"kind": "write"}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "drover_redis_connections", Help: "Open connections to the Redis port."},
		func() float64 { return float64(m.connections.Load()) })
	return m
}

// observe leaves errors out of the latencies, which a quick refusal would flatter.
func (m *redisMeter) observe(r resp.Replies) {
	m.commands[r.Command].Add(float64(r.Count))
	switch {
	case r.Error != "":
		if counter := m.errors[r.Error]; counter != nil {
			counter.Add(float64(r.Count))
		}
		if r.Error == "TRYAGAIN" || r.Error == "UNKNOWN" {
			m.unserved.Add(int64(r.Count))
		}
	case r.Kind == resp.Read:
		m.read.recordN(r.Took, r.Count)
	case r.Kind == resp.Write:
		m.write.recordN(r.Took, r.Count)
	}
}
