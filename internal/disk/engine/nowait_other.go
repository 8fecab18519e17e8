//go:build !linux

package engine

func readIfCached(uintptr, []byte, int64) (filled bool) { return false }
