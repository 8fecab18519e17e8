package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

// A watchList notes the descriptors that it is to watch.
type watchList map[int]bool

func (w watchList) Add(fd int) error { w[fd] = true; return nil }
func (w watchList) Remove(fd int)    { delete(w, fd) }

func TestALentConnectionWaitsOnlyOnceItIsReclaimed(t *testing.T) {
	a, b := pair(t)
	watched, got := watchList{}, make([]byte, 10)
	for range 3 {
		if !a.Lend(watched) || len(watched) != 1 {
			t.Fatalf("it was not lent: %v", watched)
		}
		if _, err := a.Read(got); !errors.Is(err, ErrWouldBlock) {
			t.Fatalf("a read without input gave %v", err)
		}
		b.Write([]byte("x"))
		for n := 0; n == 0; n, _ = a.Read(got) {
			a.Readable()
		}
		a.Reclaim()
		time.AfterFunc(time.Millisecond, func() { b.Write([]byte("y")) })
		if n, err := a.Read(got); err != nil || string(got[:n]) != "y" || len(watched) != 0 {
			t.Fatalf("it then read %q, %v, and %v are watched", got[:n], err, watched)
		}
	}
}

func TestAWriteToALentConnectionWaitsForRoomAndCloseEndsTheLoan(t *testing.T) {
	a, b := pair(t)
	sent, watched := make([]byte, 64<<20), watchList{}
	rand.NewChaCha8([32]byte{}).Read(sent)
	a.Lend(watched)
	go func() {
		defer a.Close()
		a.Write(sent)
	}()
	if got, err := io.ReadAll(struct{ io.Reader }{b}); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or the wrong ones: %v", len(got), len(sent), err)
	}
	if a.Lend(watched) || len(watched) != 0 {
		t.Errorf("a closed connection is lent: %v", watched)
	}
}
