package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// A read in the log takes 20 bytes, and leaves its session 256 to keep. This client uses each session for one chain only.
//
//gate:disk
func TestAbandonedSessionsStayWithinMemory(t *testing.T) {
	needsCores(t, 4)
	const memoryMiB = 128
	for _, links := range []uint64{wire.MaxChain, 1} {
		t.Run(fmt.Sprint("chains of ", links), func(t *testing.T) {
			c := cluster{localtest.Start(t, localcluster.Options{Nodes: 1, Flags: []string{"--memory", fmt.Sprint(memoryMiB, "MiB")}}), t}
			c.run("set", "split-by-load", "false")
			c.run("put", "k", strings.Repeat("v", wire.MaxKeptValueBytes))
			target := c.ranges("--key", "k")[0].ID
			conn, err := net.Dial("tcp", c.Node(0).Listen)
			check(t, err)
			defer conn.Close()
			go io.Copy(io.Discard, conn)
			_, err = conn.Write(nativeHello())
			check(t, err)

			const itemCall = 1
			stamper := c.stamper("k", nil)
			sent, peak := uint64(0), 0
			for until := time.Now().Add(8 * time.Second); time.Now().Before(until); time.Sleep(2 * time.Millisecond) {
				var body []byte
				for range 8 * wire.MaxChain {
					req := wire.Request{
						Op: wire.OrderedGet, Range: target, Key: []byte("k"), Stamp: stamper.Stamp(clock.Now()), Since: clock.Now(), Deadline: clock.Now().Add(time.Minute),
						ID: wire.WriteID{Session: wire.SessionID(1 + sent/links), Seq: 1 + sent%links}, Unanswered: uint16(sent % links),
					}
					body = req.Append(codec.AppendUint(append(body, itemCall), sent))
					sent++
				}
				_, err = conn.Write(frame(body))
				check(t, err)
				peak = max(peak, chainsResidentMiB(c.Node(0)))
			}
			t.Logf("sent %d reads, and the node took up to %d MiB", sent, peak)
			if metric(t, c.Node(0), "drover_session_bytes") < 1<<20 {
				t.Error("the node has not taken them")
			}
			if peak > memoryMiB*5/4 {
				t.Fail()
			}
			c.run("put", "other", "v")
		})
	}
}
