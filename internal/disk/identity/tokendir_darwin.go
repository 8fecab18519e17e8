package identity

import (
	"os"

	"golang.org/x/sys/unix"
)

// Backups leave the user's temporary directory out.
func usualTokenDirs() []string { return []string{os.TempDir()} }

// memorySession names this boot of the machine. macOS has no directory in memory, so a token counts only during
// the boot that made it. The volume that holds it cannot be put back without another.
func memorySession(string) (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
