package cores

import (
	"runtime"
	"sync"
	"testing"
)

func TestPrecedenceIsOneThreadsAndEnds(t *testing.T) {
	runtime.LockOSThread() // So that the thread can be looked at afterwards.
	defer runtime.UnlockOSThread()
	usual := niceness()
	var p Precedence
	if !p.Set(true) {
		if !p.refused || p.Set(true) || niceness() != usual {
			t.Errorf("after a refusal it is %+v, at a niceness of %d that was %d", p, niceness(), usual)
		}
		return
	}
	if want := max(usual-nicer, -20); !p.Set(true) || niceness() != want {
		t.Errorf("its niceness is %d, want %d", niceness(), want)
	}

	// Each of these needs a thread of its own, so most are new.
	const others = 32
	var all, ended sync.WaitGroup
	all.Add(others)
	for range others {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if niceness() != usual {
				t.Errorf("another thread has a niceness of %d, want %d", niceness(), usual)
			}
			all.Done()
			all.Wait()
		})
	}
	ended.Wait()

	if p.Set(false) || niceness() != usual {
		t.Errorf("afterwards its niceness is %d, want %d", niceness(), usual)
	}
}
