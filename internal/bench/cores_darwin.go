package bench

// divideCores does nothing: macOS has no way to tie a process to cores.
func divideCores([]int) (undo func(), _ error) { return func() {}, nil }
