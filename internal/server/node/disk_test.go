package node

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestBlocksReservedForRootDoNotMakeADiskNearlyFull(t *testing.T) {
	const gib = 1 << 30 / 4096
	fs := unix.Statfs_t{Bsize: 4096, Blocks: 252 * gib, Bfree: 219 * gib, Bavail: 11 * gib}
	if room := (diskRoom{}).with(usable(&fs)); room.levels().NearlyFull() {
		t.Errorf("with 11 GiB of 44 free, the disk is nearly full: %+v", room.levels())
	}
}
