//go:build !linux

package transfer

func yieldCore() {}
