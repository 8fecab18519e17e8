package identity

import (
	"errors"

	"golang.org/x/sys/unix"
)

// The first is where deploy/ has the unit file and the image provide one.
func usualTokenDirs() []string { return []string{"/run/drover", "/dev/shm"} }

// memorySession fails unless dir is in memory. Nothing there outlasts a reboot, so sessions need no name.
func memorySession(dir string) (string, error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return "", err
	}
	if kind := uint32(fs.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return "", errors.New("it is not a tmpfs, so it could be put back with the disk")
	}
	return "", nil
}
