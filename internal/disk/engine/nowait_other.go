//go:build !linux

package engine

func readIfCached(uintptr, []byte, int64) (filled, begun bool) { return false, false }
