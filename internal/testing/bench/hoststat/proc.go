package hoststat

import (
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// A reader reads the kernel's counters. Any that it cannot read are zero.
type reader struct {
	found        bool // The system has /proc.
	proc         procfs.FS
	devices      blockdevice.FS
	major, minor uint32 // The disk's device numbers.
}

func newReader(dir string) reader {
	var stat unix.Stat_t
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if procErr != nil || devicesErr != nil || unix.Stat(dir, &stat) != nil {
		return reader{}
	}
	device := uint64(stat.Dev) // Its type differs between systems.
	return reader{found: true, proc: proc, devices: devices, major: unix.Major(device), minor: unix.Minor(device)}
}

// diskCounters are in bytes. Data on its way to the disk still counts as dirty.
type diskCounters struct{ written, discarded, dirty float64 }

func (r reader) disk() (c diskCounters) {
	const sector = 512
	if !r.found {
		return c
	}
	disks, _ := r.devices.ProcDiskstats()
	for _, d := range disks {
		if d.MajorNumber == r.major && d.MinorNumber == r.minor {
			c.written, c.discarded = float64(d.WriteSectors*sector), float64(d.DiscardSectors*sector)
		}
	}
	if memory, err := r.proc.Meminfo(); err == nil && memory.DirtyBytes != nil && memory.WritebackBytes != nil {
		c.dirty = float64(*memory.DirtyBytes + *memory.WritebackBytes)
	}
	return c
}

type coreCounters struct{ faults, majorFaults, waitMs, stolenMs float64 }

func (r reader) cores() (c coreCounters) {
	if !r.found {
		return c
	}
	if pressure, err := r.proc.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		c.waitMs = float64(pressure.Some.Total) / 1000
	}
	if stat, err := r.proc.Stat(); err == nil && len(stat.CPU) > 0 {
		c.stolenMs = stat.CPUTotal.Steal * 1000 / float64(len(stat.CPU))
	}
	vmstat, _ := os.ReadFile("/proc/vmstat") // The library does not read this file.
	for line := range strings.Lines(string(vmstat)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch name {
		case "pgfault":
			c.faults, _ = strconv.ParseFloat(text, 64)
		case "pgmajfault":
			c.majorFaults, _ = strconv.ParseFloat(text, 64)
		}
	}
	return c
}
