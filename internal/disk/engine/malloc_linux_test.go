//go:build cgo && !race

package engine_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// residentBytes returns the memory that the process holds, apart from files and Go's garbage.
func residentBytes(t *testing.T) int64 {
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/status")
	Must(t, err)
	kib, err := strconv.ParseInt(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	Must(t, err)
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
	const keys = 3 * cacheBytes / valueBytes
	key := func(i int) []byte { return fmt.Appendf(nil, "%09d", i) }
	db, err := engine.Open(t.TempDir(), engine.Options{MemoryBytes: cacheBytes})
	Must(t, err)
	defer db.Close()
	stage := db.Stage(2)
	for i := range keys {
		Must(t, stage.Add(key(i), make([]byte, valueBytes)))
	}
	home, err := stage.Commit(nil)
	Must(t, err)

	before, read := residentBytes(t), make(chan error)
	for range 6 {
		go func() {
			runtime.LockOSThread() // It stays, so that the next reader has another.
			var err error
			for i := 0; i < keys/2 && err == nil; i++ {
				_, _, err = db.Get(home.Space, key(rand.IntN(keys)), nil)
			}
			read <- err
			<-t.Context().Done()
		}()
		Must(t, <-read)
	}
	if grown := residentBytes(t) - before; grown > 2*cacheBytes {
		t.Errorf("a cache of %d MiB takes %d", cacheBytes>>20, grown>>20)
	}
}
