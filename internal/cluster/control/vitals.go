package control

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// vitals returns how this node has fared since the last call.
func (a *Agent) vitals(cpu *cpuMeter) *report.Vitals {
	m := &a.Meters
	syncs := m.Sync.Take()
	v := &report.Vitals{
		Disk: a.host.Disk(), Damage: a.host.Damage(), Pace: a.host.Pace(), IO: a.host.IO(),
		CPU: cpu.cores(), Cores: cores.Usable(),
		Sync: syncs.Quantile(0.5), LongestSync: syncs.Quantile(1),
		Write: m.Write.Take(), Read: m.Read.Take(),
		Failures: api.Failures{
			Unavailable: m.Unavailable.Swap(0), Overloaded: m.Overloaded.Swap(0), DiskFull: m.DiskFull.Swap(0),
			Unknown: m.Unknown.Swap(0), Redis: m.RedisErrors.Swap(0),
		},
	}
	a.lastVitals.Store(v)
	a.ownTimeline.AddVitals(a.Self(), v)
	return v
}

type cpuMeter struct {
	at   time.Time
	used time.Duration
}

// cores returns how many cores this process has kept busy since the last call.
func (m *cpuMeter) cores() float64 {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	last := *m
	*m = cpuMeter{at: time.Now(), used: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	return float64(m.used-last.used) / float64(m.at.Sub(last.at))
}
