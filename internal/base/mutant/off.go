//go:build !mutants

// Package mutant marks the places where a known mistake can be put back, to show that the tests
// catch it. Package keptbug describes each mistake. When reading the code, take On for false.
package mutant

// On reports whether the mistake of this name is put back. Without the build tag "mutants" it
// never is, and the compiler drops the mistake's code.
func On(name string) bool { return false }
