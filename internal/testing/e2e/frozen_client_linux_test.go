package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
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
	needsCores(t, 2)
	cable := newFrozenCable(t)
	c := start(t, localcluster.Options{Nodes: 1, Prepare: cable.prepare})
	program := exec.Command(buildFrozen(t, "./testdata/frozenclient"), cable.Addr().String())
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
	eventually(t, func() error { // The Redis port is not behind the cable.
		if got := askRedis(t, c.Node(0), "GET counter"); got != "1" {
			return fmt.Errorf("the first attempt has not applied: the counter is %s", got)
		}
		return nil
	})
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

// The same for a node's Redis port. Its own node has stood still with it, and the leader has died.
func TestAWriteThroughAFrozenNodeAppliesOnce(t *testing.T) {
	needsCores(t, 2)
	const counters = 20
	cable, frozen := newFrozenCable(t), buildFrozen(t, "../../../cmd/drover")
	c := start(t, localcluster.Options{Nodes: 3, Prepare: func(n *localcluster.Node) error {
		if n.Index < 2 {
			return nil
		}
		n.Binary = frozen
		return cable.prepare(n)
	}})
	front := c.Node(2)
	leader := c.leaderOf("counter0")
	for ; leader == front; leader = c.leaderOf("counter0") {
		check(t, front.Restart(testContext(t)))
	}
	conn, err := net.Dial("tcp", front.RESP)
	check(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	eventually(t, func() error {
		fmt.Fprint(conn, "SET other 0\r\n")
		if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
			return fmt.Errorf("%q, %v", reply, err)
		}
		return nil
	})

	cable.losesInput.Store(true)
	for i := range counters {
		fmt.Fprintf(conn, "INCR counter%d\r\n", i)
	}
	time.Sleep(100 * time.Millisecond)
	front.Pause()
	cable.breakAll()
	time.Sleep(wire.RetryWindow + 15*time.Second)
	leader.Kill()
	time.Sleep(3 * time.Second)
	front.Resume()

	db := c.dial(c.others(leader)...)
	for i := range counters {
		reply, err := replies.ReadString('\n')
		check(t, err)
		var value []byte
		eventually(t, func() (err error) {
			value, _, err = db.Get(testContext(t), fmt.Append(nil, "counter", i))
			return err
		})
		t.Logf("INCR got %q, and its counter is %q", reply, value)
		if len(value) > 0 && string(value) != "1" {
			t.Error("it has applied twice")
		}
	}
}

// buildFrozen builds a program whose clock stands still while it is stopped.
func buildFrozen(t *testing.T, program string) string {
	dir := t.TempDir()
	added, _ := filepath.Abs("../../base/clock/frozen.go")
	frozen, _ := filepath.Abs("testdata/frozenclient/now.go.txt")
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{added: frozen}})
	check(t, os.WriteFile(dir+"/overlay.json", overlay, 0o600))
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", dir+"/overlay.json", "-o", dir+"/program", program).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return dir + "/program"
}
