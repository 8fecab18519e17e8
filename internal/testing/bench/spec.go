// Package bench measures Drover on its main job, growing under load, and on the
// runs around it. Every figure is taken at the client, in an open loop, with
// every answer checked. docs/internals/benchmark.md says how, and journal/decisions/main-job.md why.
package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/testing/workload"
)

// A Spec is one run on this machine, at some size.
type Spec struct {
	Run  string
	Seed uint64

	Nodes      int // At the start.
	NodesEnd   int // After the joins or the drain.
	Ranges     int
	Bytes      int64
	HotBytes   int64 // The least size of the hot range.
	SmallTable bool  // A fifth of the ranges hold small records, and take nine tenths of the requests.
	Rates      workload.Rates
	Settings   map[string]string

	// Only for runs without faults.
	Frontend string         // How the load comes in.
	Mix      bool           // Add a load.Mix.
	Counter  workload.Rates // Increments and reads of the busy key of hotkey.

	Starving   Starving   // Only for starve.
	Stuttering Stuttering // Only for stutter.
	Clients    int        // Only for crowd.
	Zones      []string   // Only for zones. They are dealt to the nodes in turn.

	Before time.Duration // Steady load before anything changes. Its last minute is "before".
	Timing

	Dir       string // Takes the logs, the series, and the nodes' data while they run.
	Binary    string // Empty for this program.
	NodeFlags []string
	ReadDelay time.Duration // Added to every read of a data file. Only drover-lab's nodes can do that.
	TLS       bool
	LoadCores int  // How many cores the load has to itself, on Linux. With none, it shares all with the nodes.
	Profile   bool // Save CPU profiles. Taking them costs a little latency.

	// NewFaultProxy is needed by failover and starve, whose nodes must be drover-lab's. It is
	// passed in so that drover, whose demo is a run of this package, links no fault injection.
	// isCut says whether the node is now cut off from an address. If it is nil, the node's
	// connections do not pass through the proxy.
	NewFaultProxy func(isCut func(addr string) bool) (FaultProxy, error)
}

// A FaultProxy decides the faults of the node that was started with its Flag.
type FaultProxy interface {
	Flag() string
	// DelayDisk adds a delay to every write of the log and every sync of the data.
	DelayDisk(time.Duration)
	Close()
}

// Timing says how long to wait for a cluster to be even, and to stay so.
type Timing struct {
	EvenTimeout time.Duration // The most that it may take to get even.
	Hold        time.Duration // It counts as even once it has been so for this long.
	Linger      time.Duration // Further moves are counted for this long after that.
}

// A Kind is a run that this machine can do by itself.
type Kind struct {
	Summary string
	Spec    Spec // At full size.
	run     func(*rig, context.Context, *Report) error
}

const mb = 1_000_000

const deadAfterSetting = "dead-after"

// Kinds returns the runs.
func Kinds() []Kind {
	grow := Spec{
		Run: "grow", Nodes: 6, NodesEnd: 10, Ranges: 8750, Bytes: 5000 * mb,
		Rates:  workload.Rates{Writes: 50_000, Hot: 20_000, Reads: 187_500},
		Before: 2 * time.Minute, Timing: Timing{EvenTimeout: 15 * time.Minute, Hold: time.Minute},
	}
	flood := grow
	flood.Run, flood.Nodes, flood.NodesEnd = "flood", 3, 5
	flood.Ranges, flood.Bytes, flood.HotBytes = 24, 24*256*mb, 256*mb
	flood.Rates = workload.Rates{Writes: 10_000, Reads: 37_500}

	// Each node has half the data that it has on many machines, and the same requests.
	deep := flood
	deep.Run, deep.Rates = "deep", workload.Rates{Writes: 25_000, Reads: 93_750}
	deep.Settings = map[string]string{"range-size": "512MiB", "split-by-load": "false"}
	deep.NodeFlags = []string{"--memory", "300MiB"} // A twentieth of a node's data.

	chase := grow
	chase.Run, chase.NodesEnd = "chase", 6
	chase.Ranges, chase.Bytes, chase.HotBytes = 100, 356*mb, 256*mb
	chase.Rates = workload.Rates{Writes: 21_000, Hot: 20_000, Reads: 3750}
	chase.Settings = map[string]string{"move-rate": "32MB", "log-retention": "32MB", "split-by-load": "false"}

	relief := grow
	relief.Run, relief.SmallTable, relief.Rates.Hot = "relief", true, 0

	crowd := grow
	crowd.Run, crowd.Clients, crowd.TLS, crowd.Rates = "crowd", 1000, true, grow.Rates.Times(0.5)

	zones := grow
	zones.Run, zones.NodesEnd, zones.Zones, zones.Rates = "zones", 9, []string{"a", "b", "c"}, crowd.Rates
	zones.Settings = map[string]string{deadAfterSetting: "5m"}

	thousand := grow
	thousand.Run, thousand.Nodes, thousand.NodesEnd, thousand.Before = "thousand", 144, 240, 30*time.Second
	thousand.Ranges, thousand.Bytes, thousand.Rates = 240_000, 1600*mb, workload.Rates{Writes: 24_000, Reads: 90_000}
	thousand.NodeFlags = []string{"--memory", "768MiB"} // Any node may come to plan.
	thousand.Settings = map[string]string{"log-retention": "32MiB", "split-by-load": "false"}

	shrink := grow
	shrink.Run, shrink.Nodes, shrink.NodesEnd = "shrink", 10, 7

	failover := grow
	failover.Run, failover.NodesEnd = "failover", 6

	starve := grow
	starve.Run, starve.Before = "starve", 30*time.Second
	starve.Starving = Starving{Faults: StarveFaults, Victims: StarveVictims, Length: 40 * time.Second}

	surge := grow
	surge.Run, surge.Nodes, surge.NodesEnd, surge.Before = "surge", 5, 9, 30*time.Second
	surge.Rates = grow.Rates.Times(0.4) // Where the search for the peak starts.

	// Its nodes have so little CPU that six cores are enough.
	stutter := grow
	stutter.Run, stutter.Ranges, stutter.Bytes, stutter.Before = "stutter", 900, 500*mb, 30*time.Second
	stutter.Rates, stutter.Timing = workload.Rates{Writes: 8000, Reads: 30_000}, Timing{EvenTimeout: 3 * time.Minute, Hold: 10 * time.Second}
	stutter.Stuttering = Stuttering{Share: 0.3, Spell: 0.5, Speeds: []float64{1.1, 0.95, 1.2, 0.75, 1.05, 0.95, 1, 1.15, 0.85, 1}}
	stutter.Settings = map[string]string{"log-retention": "32MiB", "split-by-load": "false"}

	hotkey := failover
	hotkey.Run, hotkey.Frontend = "hotkey", FrontendRedis
	hotkey.Counter = workload.Rates{Writes: 10_000, Reads: 40_000}

	idle := Spec{Run: "idle", Nodes: 48, NodesEnd: 48, Ranges: 70_000, Before: 30 * time.Second, Timing: Timing{EvenTimeout: 15 * time.Minute}}

	return []Kind{
		{"Add nodes under peak traffic: the main job", grow, (*rig).grow},
		{"Add nodes to a cluster of few, large ranges", flood, (*rig).grow},
		{"Add nodes where a few small ranges take most requests", relief, (*rig).grow},
		{"Add nodes to a cluster whose data is far larger than its caches", deep, (*rig).grow},
		{"Add nodes under a thousand clients, which all restart meanwhile", crowd, (*rig).crowd},
		{"Add nodes in three zones, and lose one zone for a while", zones, (*rig).zones},
		{"Grow a large cluster, and kill its planner, a tenth of its nodes, and all", thousand, (*rig).thousand},
		{"Move all replicas of one large, hot range", chase, (*rig).chase},
		{"Drain nodes under traffic, then lose one for good", shrink, (*rig).shrink},
		{"Stop, kill, pause, cut off and slow one node at a time", failover, (*rig).failover},
		{"Starve one node at a time of CPU, disk or network", starve, (*rig).starve},
		{"Add nodes to a cluster of unequal, stuttering machines that are short of CPU", stutter, (*rig).stutter},
		{"Offer far more than the peak rate, and add nodes meanwhile", surge, (*rig).surge},
		{"Add one very busy key, and see whether the others suffer", hotkey, (*rig).hotkey},
		{"Measure what many ranges cost when nothing happens", idle, (*rig).idle},
	}
}

// Shorten makes a run end within 8 minutes, for comparing two commits.
func (s *Spec) Shorten() {
	s.Timing = Timing{EvenTimeout: 3 * time.Minute}
	if len(s.Zones) > 0 {
		s.Settings = map[string]string{deadAfterSetting: "40s"}
	}
}

// Scale multiplies the ranges, the data and the rates by f. Runs with a large hot
// range keep their count of ranges, and make each smaller.
func (s *Spec) Scale(f float64) {
	if s.HotBytes == 0 {
		s.Ranges = max(2, int(float64(s.Ranges)*f))
	}
	s.Bytes, s.HotBytes = int64(float64(s.Bytes)*f), int64(float64(s.HotBytes)*f)
	s.Rates, s.Counter = s.Rates.Times(f), s.Counter.Times(f)
}

// Run does the run that spec names. If the run gets as far as measuring, there is
// a report, and what went wrong after that is among its problems.
func Run(ctx context.Context, spec Spec, show func(Frame)) (*Report, error) {
	for _, kind := range Kinds() {
		if kind.Spec.Run == spec.Run {
			return runOnThisMachine(ctx, spec, show, kind.run)
		}
	}
	return nil, fmt.Errorf("there is no run %q", spec.Run)
}
