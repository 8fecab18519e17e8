package cli

import (
	"io"
	"syscall"
	"testing"
	"time"
)

// A node that restarts itself finds its input as it has left it.
func TestAnInheritedPipeIsReadThroughThePollerAtEachStart(t *testing.T) {
	var ends [2]int
	if err := syscall.Pipe(ends[:]); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(ends[0])
	syscall.Close(ends[1])
	for range 2 {
		in, err := polled(ends[0])
		if err != nil {
			t.Fatal(err)
		}
		defer in.Close()
		if err := in.SetReadDeadline(time.Time{}); err != nil {
			t.Errorf("a read would block in the system: %v", err)
		}
		if _, err := in.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("its end reads as %v", err)
		}
	}
}
