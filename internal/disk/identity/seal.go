package identity

import (
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Seal describes the lock file, which nothing ever writes, in terms that a reboot keeps and a copy of files does not.
// It matters to a node that is alone, which has nobody to end a doubt, and so is excused from it after a reboot. It
// also does to one that can go back to 0.2.0, which keeps no token.
func (d *Dir) Seal() string {
	var lock unix.Stat_t
	if unix.Fstat(int(d.lock.Fd()), &lock) != nil {
		return ""
	}
	return fmt.Sprintf("%d %d %d ", lock.Ino, lock.Ctim.Sec, lock.Ctim.Nsec)
}

// IsCopy reports whether the files show that they have been copied or put back since the latest boot. mark is a file
// of the store that every sync writes. That sets both its times, and a tool that restores it sets one back.
func (d *Dir) IsCopy(mark string) bool {
	var file unix.Stat_t
	if unix.Stat(filepath.Join(d.path, storeDir, mark), &file) == nil && file.Mtim != file.Ctim {
		return true
	}
	id := d.Identity()
	if id.OldSeal != "" {
		return !strings.HasPrefix(id.OldSeal, d.Seal())
	}
	return id.Seal != "" && id.Seal != d.Seal()
}
