package placement

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// disks gives a model's nodes disks that their replicas fill, and that get space back 15 s after one has left.
type disks struct {
	*model
	sizes []int64
	past  [][]Totals
}

// pass has each range grow by so much in each second, and returns whether any disk was nearly full.
func (d *disks) pass(seconds int, growth int64) (nearlyFull bool) {
	for range seconds {
		for _, r := range d.ranges[1:] {
			r.Bytes += growth
			d.report(r)
		}
		totals, _ := d.tally(d.ranges)
		d.past = append(d.past, totals)
		for i, size := range d.sizes {
			room := ranges.Room{Free: size, Margin: size / 10, Reserve: size / 50}
			for _, then := range d.past[max(len(d.past)-15, 0):] {
				room.Free = min(room.Free, size-then[i].Bytes*5/4)
			}
			d.set(ranges.NodeID(i+1), func(n *Node) { n.Room = room })
			nearlyFull = nearlyFull || room.NearlyFull()
		}
		d.run(time.Second)
	}
	return nearlyFull
}

func TestReplicasLeaveSmallDisksBeforeTheyFill(t *testing.T) {
	const small, large = 8 << 30, 96 << 30
	d := &disks{model: even(t, 6, 600, 1<<20), sizes: []int64{small, small, small, large, large, large}}
	d.pass(20, 256<<10)
	if d.moves > 20 {
		t.Errorf("%d moves while all disks have room", d.moves)
	}
	// An equal share would come to 19 GiB.
	if d.pass(240, 256<<10) {
		t.Error("a disk got nearly full")
	}
	d.pass(120, 0)
	if weight := d.Totals(1).RoomWeight; !d.Even() || weight < 0.05 || weight > 0.2 {
		t.Errorf("a small node has a weight of %.2f; uneven: %q", weight, d.WhoIsUneven())
	}
	moves := d.moves
	d.pass(120, 0)
	if d.moves > moves || moves > 1000 {
		t.Errorf("%d moves, and %d more at rest", moves, d.moves-moves)
	}
}

func TestASmallDiskKeepsWhatNoOtherNodeCanTake(t *testing.T) {
	d := &disks{model: even(t, 3, 300, 16<<20), sizes: []int64{8 << 30, 96 << 30, 96 << 30}}
	d.pass(30, 0)
	if !d.Even() || d.moves > 0 {
		t.Errorf("%d moves; uneven: %q", d.moves, d.WhoIsUneven())
	}
}
