package e2e

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestANodeServesWhateverBecomesOfItsLog(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 3})
	closed, unread := c.Node(0), c.Node(1)
	for _, n := range []*localcluster.Node{closed, unread} {
		check(t, n.Stop(testContext(t)))
		fifo := filepath.Join(t.TempDir(), "log")
		check(t, syscall.Mkfifo(fifo, 0o600))
		reader, err := syscall.Open(fifo, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		check(t, err)
		for err == nil { // Until the pipe is full, so that the node's first line has to wait.
			_, err = syscall.Write(reader, []byte{'\n'})
		}
		n.LogFile, fifo = fifo, n.LogFile
		check(t, n.Start())
		n.LogFile = fifo
		if n == closed {
			syscall.Close(reader)
		} else {
			defer syscall.Close(reader)
		}
		check(t, n.WaitReady(testContext(t)))
		check(t, syscall.Kill(n.PID(), syscall.SIGHUP))
		c.wait()
	}

	c.Node(2).Kill()
	eventually(t, func() error {
		_, err := c.Run(testContext(t), "put", "key", "value")
		return err
	})
	eventually(t, func() error {
		if metric(t, closed, "drover_log_lines_lost_total") == 0 {
			return errors.New("no line is counted as lost")
		}
		return nil
	})
	check(t, unread.Stop(testContext(t)))
}
