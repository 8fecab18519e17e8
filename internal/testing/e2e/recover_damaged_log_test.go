package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The crash leaves a write only in the log, of which another part is then lost. That retires the store.
func TestRecoverReplaysWhatIsLeftOfADamagedLog(t *testing.T) {
	needsCores(t, 2)
	for name, pattern := range map[string]string{"records": "*.seg", "mark": "MARK"} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 1, smallValues)
			n := s.Node(0)
			s.resume()
			db, ctx := s.dial(n), testContext(t)
			check(t, db.Put(ctx, []byte("r07/late"), []byte("unflushed")))
			n.Kill()

			dropParity(t, n)
			paths, _ := filepath.Glob(filepath.Join(n.Dir, "store/log", pattern))
			for _, path := range paths {
				content, err := os.ReadFile(path)
				check(t, err)
				if at := indexInFile(path, content, s.value(3, 0)); name == "mark" {
					clear(content)
				} else if at >= 0 {
					clear(content[at&^511:][:512])
					clear(content[max(at-32, 0):at])
				}
				check(t, os.WriteFile(path, content, 0o600))
			}
			check(t, n.Start())
			eventually(t, func() error {
				_, err := os.Stat(filepath.Join(n.Dir, "set-aside-1"))
				return err
			})
			report := s.recovery("--yes")
			if got, _, err := s.dial(n).Get(testContext(t), []byte("r07/late")); err != nil || string(got) != "unflushed" {
				t.Errorf("the write reads as %q, %v, after %+v", got, err, report)
			}
			s.reads()
		})
	}
}

// Without the parity nothing can bring that write back, so the range waits for the operator.
func TestRecoverEndsTheWaitOfALoneReplicaThatHasLostAnEntry(t *testing.T) {
	needsCores(t, 2)
	s := stock(t, 1, smallValues)
	n := s.Node(0)
	s.resume()
	check(t, s.dial(n).Put(testContext(t), []byte("r07/late"), []byte("<unflushed>")))
	n.Kill()
	s.flip(n, "../log/*.seg", []byte("<unflushed>"))
	dropParity(t, n)
	s.startNodes(n)
	if s.recovery("--yes").Rebuilt == 0 {
		t.Log("the engine flushed before the crash, so nothing was lost")
	}
	s.reads()
}

func TestABadSectorOfTheLogCostsALoneNodeNothing(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	n := c.Node(0)
	id := n.ID()
	for _, inMark := range []bool{false, true} {
		value := fmt.Sprint("only in the log ", inMark)
		c.run("put", "k", value)
		n.Kill()
		path, offset := findInLog(t, n, value)
		if inMark {
			path, offset = filepath.Join(n.Dir, "store/log/MARK"), 0
		}
		content, err := os.ReadFile(path)
		check(t, err)
		clear(content[offset&^4095:][:4096])
		check(t, os.WriteFile(path, content, 0o600))
		c.startNodes(n)
		c.prints(value, "get", "k")
		if n.ID() != id {
			t.Fatalf("%v is now %v", id, n.ID())
		}
	}
}
