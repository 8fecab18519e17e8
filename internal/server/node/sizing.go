package node

import "fmt"

const (
	// With less memory than this part of its data, a node's indexes leave its cache, and its files grow many and small.
	// That is a fifth of what docs/operating.md advises.
	mostDataPerMemory = 100
)

// sizingWarning says if a node has too little memory for its data, or too few descriptors for its files.
func sizingWarning(dataBytes, memory, files int64, descriptors int) string {
	switch {
	case dataBytes/mostDataPerMemory > memory:
		return fmt.Sprintf("it has %d GiB of data and a --memory of %d MiB, which makes it slow: give it about a twentieth of its data, or add nodes", dataBytes>>30, memory>>20)
	case files > int64(descriptors/2):
		return fmt.Sprintf("it has %d files of data and may keep only %d open, which slows its reads: raise its limit on file descriptors to %d or more", files, descriptors/2, 4*files)
	}
	return ""
}
