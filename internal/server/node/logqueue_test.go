package node

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
)

func TestALogThatNobodyReadsHoldsUpNoWriter(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		q, began := NewLogQueue(pipe), time.Now()
		const lines, lineBytes = 3 * logQueueBytes / 1024, 1024
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", lineBytes-1, i)
		}
		q.Flush()
		if took := time.Since(began); took != logFlushTime {
			t.Errorf("it took %v", took)
		}
		go func() {
			q.Flush()
			pipe.Close()
		}()
		text, _ := io.ReadAll(reader)
		got := strings.Fields(string(text))
		if len(got)+int(q.Lost()) != lines || len(text) > logQueueBytes+lineBytes || got[1000] != "1000" {
			t.Errorf("%d lines were read, and %d lost", len(got), q.Lost())
		}
	})
}

// A smallDisk takes bytes while it has room.
type smallDisk struct {
	strings.Builder
	room int
}

func (d *smallDisk) Write(p []byte) (int, error) {
	n, _ := d.Builder.Write(p[:min(len(p), d.room)])
	d.room -= n
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestALogGoesOnWithAWholeLineOnceItsDiskHasRoom(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		disk := &smallDisk{room: 6}
		q := NewLogQueue(disk)
		for _, line := range []string{"one", "two", "three"} {
			fmt.Fprintln(q, line)
		}
		q.Flush()
		disk.room = 100
		fmt.Fprintln(q, "four")
		q.Flush()
		if disk.String() != "one\ntw\nfour\n" || q.Lost() != 2 {
			t.Errorf("%d lines are lost, and the log is %q", q.Lost(), disk.String())
		}
	})
}
