package codec

import "unsafe"

// View returns b as a string, without a copy. b must not change while that is in use.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
