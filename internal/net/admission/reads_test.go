package admission

import (
	"slices"
	"testing"
	"time"
)

// readFlood has one connection keep 100 batches open for 10 s, and another send one in each Period. Each batch takes a millisecond.
// It returns how many cores the reads took, and the second connection's longest wait.
func readFlood(load Load) (cores float64, lightWait time.Duration) {
	const length, batch = 10 * time.Second, 64
	d, light := newDesk(), Client{}
	d.load = load
	due, served := make([]time.Duration, 100), 0
	for ; d.elapsed < length; d.pass(time.Millisecond) {
		for range load.Cores {
			if i := slices.IndexFunc(due, func(at time.Duration) bool { return at <= d.elapsed }); i >= 0 {
				served++
				d.ReadsTook(batch, time.Millisecond)
				due[i] = d.elapsed + d.ReadTurn(&d.client, batch)
			}
		}
		if d.elapsed%Period == 0 {
			d.Heard(&d.client)
			d.Heard(&light)
			lightWait = max(lightWait, d.ReadTurn(&light, batch))
		}
	}
	return float64(served) / float64(length/time.Millisecond), lightWait
}

func TestReadsLeaveMostCoresToWritesThatLackThem(t *testing.T) {
	if cores, wait := readFlood(Load{Lag: 2 * Late, BusyLoops: 1, Cores: 4}); cores < 0.9 || cores > 1.1 || wait != 0 {
		t.Errorf("reads took %.2f of 4 cores, and a light client waited %v", cores, wait)
	}
}

func TestReadsTakeAllCoresThatWritesCannotUse(t *testing.T) {
	for name, load := range map[string]Load{"a slow disk": {Lag: 2 * Late, BusyLoops: 0.2, Cores: 4}, "prompt writes": {BusyLoops: 1, Cores: 4}} {
		if cores, _ := readFlood(load); cores != 4 {
			t.Errorf("with %s, reads took %.2f of 4 cores", name, cores)
		}
	}
}
