package bench

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

// This file measures control traffic: what nodes send each other in heartbeats and in the control
// plane's calls. It should not grow with the cluster.

const (
	// Every node's counts are read this often, by so many calls at once.
	trafficGap   = 15 * time.Second
	trafficCalls = 32
)

// observerCalls are left out of the control traffic, since only the benchmark's own questions cause them.
var observerCalls = []string{"status", "ranges"}

// Control is the control traffic of a change.
type Control struct {
	Before Sent `json:"before,omitzero"`
	During Sent `json:"during,omitzero"`
	After  Sent `json:"after,omitzero"`

	// Ratio divides the means by those of a cluster that grew to Beside nodes.
	Beside int `json:"beside_nodes,omitempty"`
	Ratio  struct {
		Before float64 `json:"before"`
		During float64 `json:"during"`
		After  float64 `json:"after"`
	} `json:"ratio,omitzero"`
}

// Sent is what nodes sent in one window, in bytes a second. A mean node receives as much as it sends.
type Sent struct {
	Mean    float64 `json:"mean"`
	Busiest float64 `json:"busiest"`
	Kinds   Figures `json:"kinds"` // The parts of Mean.
}

func (c Control) print(w io.Writer) {
	for i, s := range []Sent{c.Before, c.During, c.After} {
		if s.Mean > 0 {
			fmt.Fprintf(w, "A node's control traffic %s: %.0f bytes a second (%v); the busiest sent %.0f.\n", []string{"before", "during", "after"}[i], s.Mean, s.Kinds, s.Busiest)
		}
	}
	if c.Beside > 0 {
		fmt.Fprintf(w, "That is %v, %v and %v times as much as in the growth to %d nodes.\n", c.Ratio.Before, c.Ratio.During, c.Ratio.After, c.Beside)
	}
}

// CompareControl sets the report's control traffic beside that in the Record of another watch.
func (r *Report) CompareControl(path string) error {
	record, err := readRecord(path)
	if err != nil {
		return err
	}
	if record.Change == nil || record.Change.Control.After.Mean == 0 {
		return fmt.Errorf("%s has no control traffic of an even cluster: it must be from a `drover-lab bench watch` that held for %v or more", path, 2*trafficGap)
	}
	ratio := func(ours, theirs Sent) float64 { return tally.Round(ours.Mean / max(theirs.Mean, 1)) }
	c, other := &r.Control, record.Change.Control
	c.Beside = record.Change.Nodes[1]
	c.Ratio.Before, c.Ratio.During, c.Ratio.After = ratio(c.Before, other.Before), ratio(c.During, other.During), ratio(c.After, other.After)
	return nil
}

// A reading is one node's counts of sent bytes, by their labels.
type reading struct {
	at   time.Time
	sent map[string]float64
}

// A trafficLog keeps reading all nodes' counts.
type trafficLog struct {
	stop func()

	mu       sync.Mutex
	readings map[string][]reading // By the node's address, oldest first.
}

func followTraffic(ctx context.Context, admin api.Cluster, dial api.Dialer) *trafficLog {
	ctx, cancel := context.WithCancel(ctx)
	client := &http.Client{Timeout: answerIn, Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) }, DisableKeepAlives: true,
	}}
	l := &trafficLog{readings: map[string][]reading{}}
	var running sync.WaitGroup
	running.Go(func() {
		for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = trafficGap {
			status, _ := admin.Status(ctx) // A reading that is missed only makes a step longer.
			var calls errgroup.Group
			calls.SetLimit(trafficCalls)
			for _, n := range members(status) {
				calls.Go(func() error { return l.read(ctx, client, n.Addr) })
			}
			_ = calls.Wait()
		}
	})
	l.stop = func() { cancel(); running.Wait() }
	return l
}

func (l *trafficLog) read(ctx context.Context, client *http.Client, addr string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return err
	}
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	sent, err := seriesOf(page, metricControl)
	if len(sent) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.readings[addr] = append(l.readings[addr], reading{time.Now(), sent})
	}
	return err
}

// around returns the traffic of the steps between two readings that lie wholly before c, that
// overlap it, and that lie wholly after it.
func (l *trafficLog) around(c *Change) Control {
	began, ended := time.Unix(c.Began, 0), time.Unix(c.Ended, 0)
	return Control{
		Before: l.sum(func(_, to time.Time) bool { return to.Before(began) }),
		During: l.sum(func(from, to time.Time) bool { return !to.Before(began) && from.Before(ended) }),
		After:  l.sum(func(from, _ time.Time) bool { return !from.Before(ended) }),
	}
}

// sum adds up the chosen steps of all nodes.
func (l *trafficLog) sum(chosen func(from, to time.Time) bool) (s Sent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	kinds, allSeconds := Figures{}, 0.0
	for _, readings := range l.readings {
		var bytes, seconds float64
		for i, now := range readings[1:] {
			if before := readings[i]; chosen(before.at, now.at) {
				bytes += now.addSince(before, kinds)
				seconds += now.at.Sub(before.at).Seconds()
			}
		}
		s.Busiest, allSeconds = max(s.Busiest, tally.Round(bytes/max(seconds, 1))), allSeconds+seconds
	}
	for kind, bytes := range kinds {
		s.Mean += bytes / allSeconds
		kinds[kind] = tally.Round(bytes / allSeconds)
		if kinds[kind] < 1 {
			delete(kinds, kind)
		}
	}
	if s.Mean > 0 {
		s.Mean, s.Kinds = tally.Round(s.Mean), kinds
	}
	return s
}

// addSince adds to kinds what was sent between two readings, and returns the total.
func (r reading) addSince(before reading, kinds Figures) (total float64) {
	for labels, count := range r.sent {
		if count >= before.sent[labels] { // Otherwise the node has restarted, and counts from zero.
			count -= before.sent[labels]
		}
		if kind := strings.Trim(strings.TrimPrefix(labels, "{kind="), `"}`); !slices.Contains(observerCalls, kind) {
			kinds[kind] += count
			total += count
		}
	}
	return total
}
