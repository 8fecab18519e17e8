package resp

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/script"
)

func loading(source string) string {
	return fmt.Sprintf("SCRIPT LOAD %q => '%s'", source, script.Name(source))
}

func TestNoLoadedScriptIsForgottenUntilAllAreFlushed(t *testing.T) {
	c := open(t, nil).dial()
	var loads, runs, misses []string
	for i := range 200 {
		source := fmt.Sprint("return ", i)
		run := "EVALSHA " + script.Name(source) + " 0 => "
		loads, runs, misses = append(loads, loading(source)), append(runs, fmt.Sprint(run, i)), append(misses, run+"-NOSCRIPT")
	}
	c.script(strings.Join(loads, "\n"))
	scripts.flush() // As on another node.
	c.script(strings.Join(runs, "\n"))
	c.script("SCRIPT FLUSH => OK\n" + strings.Join(misses, "\n"))
}

func TestAScriptIsFoundInTheSlotWhereAnOldReleaseLeftIt(t *testing.T) {
	d := open(t, func(d *frontend) {
		d.fake.data[string(slotOf(script.Name("return 'old'")))] = []byte("return 'old'")
	})
	d.dial().script("EVALSHA " + script.Name("return 'old'") + " 0 => 'old'")
}

func TestALoadBeyondTheLimitIsRefused(t *testing.T) {
	open(t, func(d *frontend) {
		d.fake.data[fmt.Sprint(sharedPrefix, "other/", maxLoadedBytes-len("return 1"))] = nil
	}).dial().script(loading("return 1") + "\nSCRIPT LOAD 'return 2' => -ERR\n" + loading("return 1") + "\nSCRIPT FLUSH => OK\n" + loading("return 2"))
}

// openWithoutSystemRange returns a node that has not seen a script, which was loaded before the system range went down.
func openWithoutSystemRange(t *testing.T, source string) (d *frontend, down *atomic.Bool) {
	down = new(atomic.Bool)
	d = open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			return map[bool]error{true: router.ErrNotApplied}[req.Range == ranges.SystemRange && down.Load()]
		}
	})
	d.dial().script(loading(source))
	scripts.flush()
	down.Store(true)
	return d, down
}

// redis-py answers NOSCRIPT with SCRIPT LOAD, and not with EVAL.
func TestALoadedScriptCanBeLoadedAgainWithoutTheSystemRange(t *testing.T) {
	d, _ := openWithoutSystemRange(t, "return 1")
	d.dial().script(loading("return 1") + "\nEVALSHA " + script.Name("return 1") + " 1 a => 1")
}

func TestNoPartOfATransactionAppliesWhileItsScriptCannotBeRead(t *testing.T) {
	d, _ := openWithoutSystemRange(t, "return 1")
	name := script.Name("return 1")
	d.dial().script("MULTI => OK\nINCR a => QUEUED\nEVALSHA " + name + " 1 b => QUEUED\nEXEC => -TRYAGAIN")
	d.dial().script("GET a => nil\nEVALSHA " + name + " 1 b => -NOSCRIPT\nSCRIPT EXISTS " + name + " => [0]\nSCRIPT FLUSH => -TRYAGAIN\nFLUSHDB => -TRYAGAIN")
}

func TestAScriptThatIsLoadedWithoutTheSystemRangeIsStoredOnItsReturn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, down := openWithoutSystemRange(t, "return 1")
		multi := "MULTI => OK\nINCR a => QUEUED\nEVALSHA " + script.Name("return 2") + " 1 b => QUEUED\nEXEC => "
		d.dial().script(loading("return 2"))
		scripts.flush()
		d.dial().script(multi + "[1 2]")
		scripts.flush()
		open(t, nil).dial().script(multi + "-EXECABORT\nGET a => nil") // As if the first node had died.

		down.Store(false)
		time.Sleep(time.Second)
		open(t, func(other *frontend) { other.Backend = d.fake }).dial().script(multi + "[2 2]")
	})
}

func TestANodeKeepsOnlySoManyScriptsForTheSystemRange(t *testing.T) {
	d, _ := openWithoutSystemRange(t, "return 1")
	d.unstored.add("", make([]byte, maxUnstoredBytes))
	d.dial().script("SCRIPT LOAD 'return 2' => -TRYAGAIN")
}

func TestALoadKeepsTheScriptThatAnOldReleaseLeftInItsSlot(t *testing.T) {
	const old = "return 'old'"
	slot, rival := string(slotOf(script.Name(old))), "return 0"
	for i := 0; string(slotOf(script.Name(rival))) != slot; i++ {
		rival = fmt.Sprint("return ", i)
	}
	c := open(t, func(d *frontend) { d.fake.data[slot] = []byte(old) }).dial()
	c.script(loading(rival))
	scripts.flush()
	c.script("EVALSHA " + script.Name(old) + " 0 => 'old'")
}

func TestAFlushRemovesTheScriptsThatWaitToBeStored(t *testing.T) {
	for _, after := range []time.Duration{0, 150 * time.Millisecond} { // Before the next attempt, and amid it.
		bubble.Test(t, func(t *testing.T) {
			var up atomic.Bool
			c := open(t, func(d *frontend) {
				d.fake.before = func(req wire.Request, _ time.Duration) error {
					if req.Op == wire.Put {
						time.Sleep(200 * time.Millisecond)
					}
					return map[bool]error{false: router.ErrNotApplied}[up.Load() || req.Range != ranges.SystemRange]
				}
			}).dial()
			run := "EVALSHA " + script.Name("return 2") + " 0 => "
			c.script(loading("return 2") + "\nSCRIPT FLUSH => -TRYAGAIN")
			c.script(run + "2")
			time.Sleep(moment)
			up.Store(true)
			time.Sleep(after)
			c.script("SCRIPT FLUSH => OK\n" + run + "-NOSCRIPT")
			time.Sleep(time.Second)
			c.script(run + "-NOSCRIPT")
		})
	}
}

func TestAFlushIsRefusedOnlyIfItHasRemovedNothing(t *testing.T) {
	for _, test := range []struct {
		first, second error
		want          string
	}{
		{nil, errBehindPause, "-UNKNOWN"},
		{nil, router.ErrNotApplied, "-UNKNOWN"},
		{router.ErrNotApplied, router.ErrUnknown, "-UNKNOWN"},
		{router.ErrNotApplied, errBehindPause, "-TRYAGAIN"},
	} {
		bubble.Test(t, func(t *testing.T) {
			c := open(t, func(d *frontend) {
				d.fake.data[sharedPrefix+"a"], d.fake.data[sharedPrefix+"b"] = nil, nil
				d.fake.before = func(req wire.Request, _ time.Duration) error {
					if req.Op != wire.Delete {
						return nil
					}
					time.Sleep(moment) // Both begin before either ends.
					return map[string]error{sharedPrefix + "a": test.first, sharedPrefix + "b": test.second}[string(req.Key)]
				}
			}).dial()
			c.script("EVAL 'return 3' 0 => 3\nSCRIPT FLUSH => " + test.want)
			if test.want == "-TRYAGAIN" {
				c.script("EVALSHA " + script.Name("return 3") + " 0 => 3")
			}
		})
	}
}
