package control

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/cluster/report"
)

// vitals returns how this node has fared since the last call.
func (a *Agent) vitals(cpu *cpuMeter) *report.Vitals {
	syncs := a.Meters.Sync.Take()
	return &report.Vitals{
		Disk: a.host.Disk(), Damage: a.host.Damage(), Pace: a.host.Pace(), IO: a.host.IO(),
		CPU: cpu.cores(), Cores: runtime.NumCPU(),
		Sync: syncs.Quantile(0.5), LongestSync: syncs.Quantile(1),
		Write: a.Meters.Write.Take(), Read: a.Meters.Read.Take(),
	}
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
