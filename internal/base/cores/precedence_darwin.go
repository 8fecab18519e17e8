package cores

// A Precedence does nothing here, where a thread has no niceness of its own.
type Precedence struct{}

// Set reports that the goroutine has no precedence.
func (*Precedence) Set(wanted bool) (held bool) { return false }
