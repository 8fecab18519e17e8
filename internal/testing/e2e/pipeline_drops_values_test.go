package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// In these tests nothing is wrong with the cluster, and the client reads its replies as they come.
// All the values together take 200 MiB, and a node of the default size has 512 MiB for its clients.
const (
	pipelinedValues     = 200
	pipelinedValueBytes = client.MaxValueBytes
)

func startWithLongValues(t *testing.T) cluster {
	c := start(t, localcluster.Options{Flags: []string{"--memory", "4GiB"}})
	c.putLongValues()
	return c
}

func (c cluster) putLongValues() {
	db := c.dial(c.Nodes()...)
	for i := range pipelinedValues {
		check(c.t, db.Put(testContext(c.t), fmt.Append(nil, "job", i), make([]byte, pipelinedValueBytes)))
	}
}

// pipelineErrors sends format once for each value, and counts the error replies by their text.
func pipelineErrors(t *testing.T, n *localcluster.Node, format string) map[string]int {
	conn, err := net.Dial("tcp", n.RESP)
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(hangTimeout)))
	var commands strings.Builder
	for i := range pipelinedValues {
		fmt.Fprintf(&commands, format, i)
	}
	_, err = io.WriteString(conn, commands.String())
	check(t, err)
	in, errs := bufio.NewReader(conn), map[string]int{}
	for range strings.Count(commands.String(), "\n") {
		line, err := in.ReadString('\n')
		check(t, err)
		line = strings.TrimSpace(line)
		if length, _ := strconv.Atoi(line[1:]); line[0] == '$' && length >= 0 {
			_, err = in.Discard(length + 2)
			check(t, err)
		} else if line[0] == '-' {
			errs[line]++
		}
	}
	return errs
}

// A GETDEL whose reply is thrown away has destroyed its value.
//
//gate:disk
func TestAPipelineOfGetDelReturnsEveryValue(t *testing.T) {
	needsCores(t, 4)
	c := startWithLongValues(t)
	for _, n := range c.Nodes() {
		errs := pipelineErrors(t, n, "GETDEL job%d\r\n")
		if len(errs) > 0 {
			t.Errorf("through %v, with %d of the %d keys left: %v", n, len(c.contents()), pipelinedValues, errs)
		}
		c.putLongValues()
	}
}

// "A deep pipeline is read more slowly, and is never refused for its depth."
//
//gate:disk
func TestAPipelineOfWritesAndReadsOfLongValuesIsNotRefused(t *testing.T) {
	needsCores(t, 4)
	c := startWithLongValues(t)
	for _, n := range c.Nodes() {
		if errs := pipelineErrors(t, n, "SETNX job%[1]d new\r\nGET job%[1]d\r\n"); len(errs) > 0 {
			t.Errorf("through %v: %v", n, errs)
		}
	}
}

// The values are several times what a node of this size has for its clients.
//
//gate:disk
func TestASmallNodeDestroysNoValueThatItCannotReturn(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Nodes: 1, Flags: []string{"--memory", "256MiB"}})
	for _, connections := range []int{1, 10, pipelinedValues} {
		c.putLongValues()
		var mu sync.Mutex
		var clients sync.WaitGroup
		replies := map[string]int{}
		for first := range connections {
			conn, err := net.Dial("tcp", c.Node(0).RESP)
			check(t, err)
			clients.Go(func() {
				defer conn.Close()
				var commands strings.Builder
				for job := first; job < pipelinedValues; job += connections {
					fmt.Fprintf(&commands, "GETDEL job%d\r\n", job)
				}
				io.WriteString(conn, commands.String())
				in := bufio.NewReader(conn)
				for range pipelinedValues / connections {
					line, _ := in.ReadString('\n')
					if strings.HasPrefix(line, fmt.Sprint("$", pipelinedValueBytes)) {
						in.Discard(pipelinedValueBytes + 2)
					} else if strings.HasPrefix(line, "-TRYAGAIN") {
						line = "refused" // Its value is still there.
					}
					mu.Lock()
					replies[strings.TrimSpace(line)]++
					mu.Unlock()
				}
			})
		}
		clients.Wait()
		t.Logf("%d connections got %v", connections, replies)
		if got := replies[fmt.Sprint("$", pipelinedValueBytes)]; got == 0 || got+replies["refused"] != pipelinedValues {
			t.Fail()
		}
	}
}

// The value is too long for the write's session to keep, and its first answer is lost.
func TestARetryGetsTheValueThatItsWriteDestroyed(t *testing.T) {
	needsCores(t, 2)
	cable := newFrozenCable(t)
	c := start(t, localcluster.Options{Nodes: 1, Prepare: cable.prepare})
	value := strings.Repeat("v", 10*wire.MaxKeptValueBytes)
	c.run("put", "job", value)
	r := router.New(router.Config{Seeds: []string{cable.Addr().String()}})
	defer r.Close()
	_, err := r.Do(testContext(t), wire.Request{Op: wire.Put, Key: []byte("other")})
	check(t, err)

	cable.losesAnswers.Store(true)
	time.AfterFunc(200*time.Millisecond, cable.breakAll)
	got, err := r.Do(testContext(t), wire.Request{Op: wire.DeleteIfPresent, Key: []byte("job"), Options: wire.Options{Flags: wire.ReturnOld}})
	if err != nil || string(got.Value) != value {
		t.Errorf("it returned %d bytes of %d, and %v", len(got.Value), len(value), err)
	}
}

// Each GETSET gets the value of one other, so none may be missing, however they come between each other's steps.
func TestGetSetsOfOneLongValueAllSucceed(t *testing.T) {
	needsCores(t, 2)
	const clientsPerNode, rounds = 4, 40
	c := start(t, localcluster.Options{})
	padding := strings.Repeat(".", 4*wire.MaxKeptValueBytes)
	c.run("put", "k", "first"+padding)
	var mu sync.Mutex
	var clients sync.WaitGroup
	replies := map[string]int{}
	for i := range clientsPerNode * len(c.Nodes()) {
		conn, err := net.Dial("tcp", c.Node(i/clientsPerNode).RESP)
		check(t, err)
		check(t, conn.SetDeadline(time.Now().Add(hangTimeout)))
		clients.Go(func() {
			defer conn.Close()
			in := bufio.NewReader(conn)
			for round := 0; round < rounds; {
				fmt.Fprintf(conn, "GETSET k %d-%d%s\r\n", i, round, padding)
				line, _ := in.ReadString('\n')
				if strings.HasPrefix(line, "-TRYAGAIN") {
					continue
				} else if !strings.HasPrefix(line, "$") {
					t.Errorf("a GETSET got %q", line)
					return
				}
				line, _ = in.ReadString('\n')
				mu.Lock()
				replies[strings.TrimSuffix(line, padding+"\r\n")]++
				mu.Unlock()
				round++
			}
		})
	}
	clients.Wait()
	if want := clientsPerNode * len(c.Nodes()) * rounds; len(replies) != want || replies["first"] != 1 {
		t.Errorf("%d writes returned %d different values", want, len(replies))
	}
}
