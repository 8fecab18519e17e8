//go:build !linux

package rawio

// Undelivered is false: only Linux is asked what it has yet to deliver.
func (c *Conn) Undelivered() bool { return false }
