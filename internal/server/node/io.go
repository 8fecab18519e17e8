package node

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/cluster/api"
)

// IO implements control.Host.
func (h *storeHost) IO() api.IO {
	io, m := deviceIO(h.dir.Path()), h.db.Metrics()
	reads := h.meter.read.count()
	io.ClientReads, io.AppliedBytes = int64(reads), m.AppliedBytes
	io.FileReads, io.FileReadUs = m.FileReads, m.FileReadTime.Microseconds()
	return io
}

// deviceIO returns Linux's counts for the device that holds dir, or zeros.
func deviceIO(dir string) (io api.IO) {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return io
	}
	device := uint64(stat.Dev) // Its type differs between systems.
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return io
	}
	const sectorBytes = 512
	var unused, readSectors, writtenSectors int64
	_, _ = fmt.Sscan(string(text), &io.DiskReads, &unused, &readSectors, &io.DiskReadMs, &unused, &unused, &writtenSectors)
	io.DiskReadBytes, io.DiskWrittenBytes = readSectors*sectorBytes, writtenSectors*sectorBytes
	return io
}
