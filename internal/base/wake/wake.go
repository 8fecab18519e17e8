// Package wake lets any goroutine tell one worker that there is something to do.
//
// A signal carries no data and is not counted, so the worker must look for all its work each time it wakes.
package wake

// A Signal wakes the one goroutine that receives from it, once however often it was raised meanwhile.
type Signal chan struct{}

// NewSignal returns a Signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. If the worker is busy, its next receive returns at once.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
