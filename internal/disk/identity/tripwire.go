package identity

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A copy that runs on another machine leaves the original and its StartToken as they were. But it has to be
// made first, and that reads every file. So the directory has one that no node reads, and whose time of access tells.
// So does its place in the kernel's cache, where the mount or the tool leaves that time as it was.
// See journal/bugs/original-votes-after-its-copy-ran.md.
const (
	tripwireFile = "tripwire"
	tripwireText = "Once this file has been read, the node's next start is in doubt: a copy of the directory may have run elsewhere.\n"
)

// unread is before the file's other times, so a mount with relatime records the first read too.
var unread = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// SetTripwire forgets that the directory WasRead, so the doubt that follows from that must be durable.
// It writes the file anew, or a tool that brings an earlier copy up to date would skip it. It need not be durable, since no token outlasts a power cut.
func (d *Dir) SetTripwire() error {
	path := filepath.Join(d.path, tripwireFile)
	if err := os.WriteFile(path+newSuffix, []byte(tripwireText), 0o600); err != nil {
		return err
	}
	if err := uncache(path + newSuffix); err != nil {
		return err
	}
	if err := os.Chtimes(path+newSuffix, unread, time.Time{}); err != nil {
		return err
	}
	return os.Rename(path+newSuffix, path)
}

// WasRead reports whether the directory's files show that they may have been copied since SetTripwire.
// Version 0.3.0 sets none. Then mark, as in IsCopy, tells: a node reads that only before it writes it.
func (d *Dir) WasRead(mark string) bool {
	var file unix.Stat_t
	if path := filepath.Join(d.path, tripwireFile); unix.Stat(path, &file) == nil {
		return time.Unix(file.Atim.Unix()).After(unread) || file.Size == int64(len(tripwireText)) && wasCached(path)
	}
	return unix.Stat(filepath.Join(d.path, storeDir, mark), &file) == nil && file.Atim.Nano() > file.Mtim.Nano()
}
