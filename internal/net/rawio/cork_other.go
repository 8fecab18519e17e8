//go:build !linux

package rawio

// Cork does nothing: only Linux can be told to wait for CloseWrite.
func (c *Conn) Cork() {}
