//go:build counters

package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/coverage"
	"syscall"
)

// Only tools/cost builds this file, and with -cover. At each SIGUSR1, the node writes what it has run and
// allocated since the last one to $GOCOVERDIR. The file of allocations comes last, and so says that it is done.
func init() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		dir := os.Getenv("GOCOVERDIR")
		var began, ended runtime.MemStats
		for range asked {
			runtime.ReadMemStats(&ended)
			allocations := ended.Mallocs - began.Mallocs
			err := errors.Join(coverage.WriteMetaDir(dir), coverage.WriteCountersDir(dir), coverage.ClearCounters())
			runtime.ReadMemStats(&began)
			path := filepath.Join(dir, fmt.Sprint("allocations.", os.Getpid()))
			if err := errors.Join(err, os.WriteFile(path, fmt.Appendln(nil, allocations), 0o644)); err != nil {
				panic(err)
			}
		}
	}()
}
