//go:build cgo && !race

package storage_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/drover-kv/drover/internal/storage"
)

// residentBytes returns the memory that the process holds, apart from files and Go's garbage.
func residentBytes(t *testing.T) int64 {
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/status")
	must(t, err)
	kib, err := strconv.ParseInt(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	must(t, err)
	return kib << 10
}

func TestTheBlockCacheKeepsItsSizeWhicheverThreadsFillIt(t *testing.T) {
	const alone = "DROVER_TEST_ALONE"
	if os.Getenv(alone) == "" { // Other tests' memory would count too.
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), alone+"=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	const cacheBytes, valueBytes = 32 << 20, 1000
	db, err := storage.Open(t.TempDir(), storage.Options{MemoryBytes: cacheBytes})
	must(t, err)
	defer db.Close()
	stage := db.Stage(2)
	for i := range 2 * cacheBytes / valueBytes {
		must(t, stage.Add(fmt.Appendf(nil, "%09d", i), make([]byte, valueBytes)))
	}
	home, err := stage.Commit(nil)
	must(t, err)
	view := db.View(home.Space, everything)
	defer view.Close()

	before, scanned := residentBytes(t), make(chan error)
	for range 6 {
		go func() {
			runtime.LockOSThread() // It stays, so that the next scan has another.
			scanned <- view.Scan(func(_, _ []byte) bool { return true })
			<-t.Context().Done()
		}()
		must(t, <-scanned)
	}
	if grown := residentBytes(t) - before; grown > cacheBytes*3/2 {
		t.Errorf("a cache of %d MiB takes %d", cacheBytes>>20, grown>>20)
	}
}
