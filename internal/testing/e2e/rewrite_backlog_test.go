package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

// An EXPIRE takes 50 bytes in the log, and has every replica write its key's whole value again. Here
// some Redis clients send pipelines of them for a few seconds, and hang up. "A range with a majority
// answers within 5 s", and "overload costs time, or a refusal that is safe to retry".
//
//gate:disk
func TestARangeAnswersAfterPipelinesOfExpireOnLongValues(t *testing.T) {
	needsCores(t, 4)
	const keys, connections, depth, loadFor = 50, 12, 1000, 8 * time.Second
	c := start(t, localcluster.Options{Flags: []string{"--memory", "1GiB"}})
	db, value := c.dial(c.Nodes()...), make([]byte, client.MaxValueBytes)
	var commands strings.Builder
	for i := range depth {
		fmt.Fprintf(&commands, "EXPIRE page%d 3600\r\n", i%keys)
	}
	for i := range keys {
		rand.Read(value)
		check(t, db.Put(testContext(t), fmt.Append(nil, "page", i), value))
	}

	var clients sync.WaitGroup
	var mu sync.Mutex
	replies := map[string]int{}
	for i := range connections {
		conn, err := net.Dial("tcp", c.Node(i%len(c.Nodes())).RESP)
		check(t, err)
		clients.Go(func() {
			defer conn.Close()
			for in, began := bufio.NewReader(conn), time.Now(); time.Since(began) < loadFor; {
				io.WriteString(conn, commands.String())
				for range depth {
					reply, err := in.ReadString('\n')
					if err != nil {
						t.Error(err)
						return
					}
					mu.Lock()
					replies[strings.Fields(reply)[0]]++
					mu.Unlock()
				}
			}
		})
	}
	clients.Wait()
	t.Logf("the replies were %v", replies)

	// Nobody else is using the cluster now.
	began := time.Now()
	for time.Since(began) < 3*hangTimeout {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		err := db.Put(ctx, []byte("short"), []byte("v"))
		cancel()
		if err == nil {
			break
		}
		t.Logf("after %v: %v; %s", time.Since(began).Round(time.Second), err, strings.Split(c.run("status"), "\n")[2])
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	t.Logf("a small write succeeded %v after the load had ended", took)
	if timelimit.Exceeded(took, 5*time.Second) {
		t.Fail()
	}
}
