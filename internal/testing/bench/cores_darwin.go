package bench

// A coreDivision does nothing: macOS has no way to tie a process to cores.
type coreDivision struct{}

func reserveCores(int) (*coreDivision, error) { return nil, nil }
func (*coreDivision) nodesCores() []int       { return nil }
func divideCores(int) (*coreDivision, error)  { return nil, nil }
func (*coreDivision) give(int, int) error     { return nil }
func (*coreDivision) squeeze([]int) error     { return nil }
func (*coreDivision) leaveNodesCores() error  { return nil }
func (*coreDivision) undo()                   {}
