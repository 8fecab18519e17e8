//go:build !linux

package rawio

// fionread is FIONREAD of macOS and the BSDs, which package unix lacks.
const fionread = 0x4004667f
