package localtest

import (
	"os"
	"syscall"
	"testing"
)

// MemoryDir returns a directory for a cluster whose disk is not under test. It is in memory if there is plenty,
// so that no other program's writes can hold up a sync until commands are refused or leaders change.
func MemoryDir(t testing.TB) string {
	const memory, plenty = "/dev/shm", 8 << 30
	var fs syscall.Statfs_t
	if syscall.Statfs(memory, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < plenty || fs.Bavail < fs.Blocks/2 {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "drover-test-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
