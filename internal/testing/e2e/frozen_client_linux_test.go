package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A client's machine is paused, with its clock, while an increment is in flight. The answer is lost,
// and the connection times out. The client may report the outcome as unknown, but must not repeat it.
func TestAWriteOfAFrozenClientAppliesOnce(t *testing.T) {
	long(t)
	cable := newFrozenCable(t)
	c := start(t, localcluster.Options{Nodes: 1, Prepare: cable.prepare})
	program := exec.Command(buildFrozenClient(t), cable.Addr().String())
	stdin, _ := program.StdinPipe()
	stdout, _ := program.StdoutPipe()
	program.Stderr = t.Output()
	check(t, program.Start())
	defer func() { _, _ = program.Process.Kill(), program.Wait() }()
	said := bufio.NewReader(stdout)
	_, err := said.ReadString('\n')
	check(t, err)

	cable.losesAnswers.Store(true)
	fmt.Fprintln(stdin)
	time.Sleep(100 * time.Millisecond)
	check(t, program.Process.Signal(syscall.SIGSTOP))
	cable.breakAll()
	if got := strings.TrimSpace(c.run("get", "counter")); got != "1" {
		t.Fatalf("the first attempt has not applied: the counter is %s", got)
	}
	time.Sleep(wire.RetryWindow + 15*time.Second)
	check(t, program.Process.Signal(syscall.SIGCONT))

	outcome, _ := said.ReadString('\n')
	t.Logf("Increment returned %s", outcome)
	if got := strings.TrimSpace(c.run("get", "counter")); got != "1" {
		t.Errorf("after one increment the counter is %s", got)
	}
}

func buildFrozenClient(t *testing.T) string {
	dir := t.TempDir()
	original, _ := filepath.Abs("../../base/clock/now.go")
	frozen, _ := filepath.Abs("testdata/frozenclient/now.go.txt")
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: frozen}})
	check(t, os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	if out, err := exec.Command("go", "build", "-overlay", dir+"/overlay.json", "-o", dir+"/client", "./testdata/frozenclient").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return dir + "/client"
}
