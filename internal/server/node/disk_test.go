package node

import (
	"os"
	"strings"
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

func TestANodeThatIsBehindSaysWhetherItLacksRoom(t *testing.T) {
	inc, h := new(incarnation), new(storeHost)
	inc.host.Store(h)
	inc.behind.Store(9)
	for _, free := range []int64{0, 1 << 30} {
		h.disk.Store(new(diskRoom{}.with(free, 1<<30)))
		if err := inc.catchingUp(); err == nil || strings.Contains(err.Error(), "disk") != (free == 0) {
			t.Errorf("with %d bytes free, it says: %v", free, err)
		}
	}
}

func TestADiskWithoutInodesHasNoRoom(t *testing.T) {
	// The last says that none is free, and yet takes a file.
	for i, fs := range []unix.Statfs_t{{Files: 1000, Ffree: 1}, {Files: 1000, Ffree: 500}, {}, {Files: 1000}} {
		if lacks := lacksInodes(t.TempDir(), &fs, os.CreateTemp); lacks != (i == 0) {
			t.Errorf("with %d of %d free, it lacks inodes: %v", fs.Ffree, fs.Files, lacks)
		}
	}
}

func TestAFastWriterIsNoticedEarlyInTheReserve(t *testing.T) {
	const bytesPerS = 1 << 30
	for _, total := range []int64{384 << 20, 2 << 30, 100 << 30, 4 << 40} {
		for start := total / 2; start <= total; start += total / 64 {
			room := diskRoom{}.with(start, total)
			for !room.full {
				room = room.with(room.free-int64(room.nextLook().Seconds()*bytesPerS), total)
			}
			if room.lowReserve() {
				t.Fatalf("a disk of %d MiB is found full with %d MiB of its reserve of %d left", total>>20, room.free>>20, room.reserve()>>20)
			}
		}
	}
}

func TestADiskThatRefusesAFileLacksInodes(t *testing.T) {
	for errno, want := range map[unix.Errno]bool{unix.ENOSPC: true, unix.EDQUOT: true, unix.EMFILE: false} {
		refuse := func(string, string) (*os.File, error) { return nil, &os.PathError{Op: "open", Err: errno} }
		if lacks := lacksInodes("", &unix.Statfs_t{Files: 1000}, refuse); lacks != want {
			t.Errorf("after %q, it lacks inodes: %v", errno, lacks)
		}
	}
}

func TestADiskIsTightWellBeforeItIsFull(t *testing.T) {
	for _, total := range []int64{384 << 20, 900 << 20, 100 << 30, 4 << 40} {
		for _, unwritten := range []int64{0, 128 << 20} {
			room := diskRoom{unwritten: unwritten}.with(total, total)
			if room.with(room.levels().Margin+unwritten-1, total).tight() {
				t.Errorf("a disk of %d MiB keeps nothing for a repair as soon as it is nearly full", total>>20)
			}
			room = room.with(room.reserve()*7/5+unwritten, total)
			if !room.tight() || room.full {
				t.Errorf("with %d of %d MiB free, tight is %v, and full %v", room.free>>20, total>>20, room.tight(), room.full)
			}
		}
	}
}
