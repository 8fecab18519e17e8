package identity

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestATripwireTellsOfAReadThatLeavesNoTimeOfAccess(t *testing.T) {
	for name, parent := range map[string]string{"on a disk": "", "in memory": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			dir, err := os.MkdirTemp(parent, "tripwire")
			if err != nil {
				t.Skip(err)
			}
			defer os.RemoveAll(dir)
			d, path := &Dir{path: dir}, filepath.Join(dir, tripwireFile)
			for range 2 {
				if err := d.SetTripwire(); err != nil {
					t.Fatal(err)
				}
				if err := os.Chown(path, os.Getuid(), -1); err != nil || d.WasRead("") || d.WasRead("") {
					t.Fatalf("a look or a chown counts as a read: %v", err)
				}
				var mount unix.Statfs_t
				if unix.Statfs(dir, &mount) != nil || mount.Type != unix.EXT4_SUPER_MAGIC && mount.Type != unix.XFS_SUPER_MAGIC {
					return // Its cache may tell nothing.
				}
				file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME, 0)
				if err == nil {
					_, err = io.ReadAll(file)
					file.Close()
				}
				if err != nil || !d.WasRead("") {
					t.Fatalf("the read has left no trace: %v", err)
				}
			}
		})
	}
}
