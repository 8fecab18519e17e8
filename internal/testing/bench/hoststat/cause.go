package hoststat

import "slices"

// A Cause is the likeliest reason that a second was slow. It is inferred, so the figures
// behind it are always reported with it.
type Cause string

// Only Outside means that the machine alone was to blame.
const (
	Writeback Cause = "write-back" // The disk was writing data that had been left dirty.
	Discard   Cause = "discard"    // The disk was freeing deleted files.
	DiskBusy  Cause = "disk busy"  // The disk was busy with other writes.
	Outside   Cause = "outside"    // The disk stood still, or the hypervisor withheld the cores.
	Cores     Cause = "cores"      // Threads waited for a core for longer than usual.
	Drover    Cause = "drover"     // Nothing that the machine did accounts for the delay.
)

// Usual returns the median of the figures that Explain compares a second with.
func (s Series) Usual(from, to int64) Second {
	var diskMB, coreWaitMs []float64
	for unix := from; unix < to; unix++ {
		if second, ok := s[unix]; ok {
			diskMB, coreWaitMs = append(diskMB, second.DiskMB), append(coreWaitMs, second.CoreWaitMs)
		}
	}
	if len(diskMB) == 0 {
		return Second{}
	}
	slices.Sort(diskMB)
	slices.Sort(coreWaitMs)
	return Second{DiskMB: diskMB[len(diskMB)/2], CoreWaitMs: coreWaitMs[len(coreWaitMs)/2]}
}

// Explain says why requests that were due in a second took delayMs longer than usual. An
// event accounts for the delay if it lasted at least half as long.
func (s Series) Explain(unix int64, delayMs float64, usual Second) Cause {
	second, enough := s.At(unix), delayMs/2
	sync, stalledMs := s.stalls(unix, unix+int64(delayMs/1000))
	diskMB := sync.WrittenMB + sync.DiscardedMB
	stalled := stalledMs >= enough
	busy := diskMB > usual.DiskMB*(sync.Ms+float64(probeGap.Milliseconds()))/1000
	switch {
	case stalled && busy && sync.DiscardedMB > sync.WrittenMB:
		return Discard
	case stalled && busy && sync.CleanedMB > sync.WrittenMB/2:
		return Writeback
	case stalled && busy:
		return DiskBusy
	case second.StolenMs >= enough:
		return Outside
	// A sync that waits for a core also looks like a disk that stands still.
	case second.CoreWaitMs-usual.CoreWaitMs >= max(enough, usual.CoreWaitMs/2):
		return Cores
	case stalled:
		return Outside
	}
	return Drover
}

// stalls returns the longest bare sync from first to last, and the sum of each second's
// longest. A request that waits for seconds may sit through several.
func (s Series) stalls(first, last int64) (longest Sync, totalMs float64) {
	var previous Sync
	for unix := first; unix <= last; unix++ {
		sync := s.At(unix).Sync
		if sync != previous {
			totalMs += sync.Ms
		}
		if sync.Ms > longest.Ms {
			longest = sync
		}
		previous = sync
	}
	return longest, totalMs
}
