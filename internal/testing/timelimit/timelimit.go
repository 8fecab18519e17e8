// Package timelimit judges a test's limits of time, and tells the gate which of them were nearly used up.
// A test that passes with little to spare is the next to fail now and then, and one run can show that.
package timelimit

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"
)

const (
	// Near is the share of a limit over which its use is reported.
	Near = 0.7

	// Variable names a file, which gets a line for each such use: the limit's place, and the nanoseconds taken and allowed.
	Variable = "DROVER_TIME_LIMITS"
)

// Exceeded reports whether took is over limit. A loop may call it with each new time.
func Exceeded(took, limit time.Duration) bool {
	note(took, limit)
	return took > limit
}

// Used is for a limit that something else enforces, such as a context.
func Used(took, limit time.Duration) { note(took, limit) }

func note(took, limit time.Duration) {
	path := os.Getenv(Variable)
	if path == "" || float64(took) <= Near*float64(limit) {
		return
	}
	_, source, line, _ := runtime.Caller(2)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return // No verdict rests on the list.
	}
	defer file.Close()
	fmt.Fprintf(file, "%s:%d %d %d\n", filepath.Base(source), line, took, limit)
}
