//go:build !linux

package hugepage

const supported = false

func populate(address, length uintptr) {}
