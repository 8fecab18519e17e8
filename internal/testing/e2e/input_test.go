package e2e

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestGarbageOnEveryPortHarmsNothing(t *testing.T) {
	c := start(t, localcluster.Options{})
	l, n := c.load(), c.Node(0)
	noise := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	inputs := [][]byte{
		noise,
		bytes.Repeat([]byte{0xff}, 1<<16),
		append([]byte("DRV\n\x01\xff\xff\xff\x7f"), noise...),
		append([]byte("DRV\n\x63"), noise...),
		[]byte("*2147483647\r\n$2147483647\r\n"),
		[]byte("*3\r\n$3\r\nSET\r\n$5\r\nkey01\r\n$99999999999\r\nx"),
		[]byte("POST /api/split HTTP/1.1\r\nHost: x\r\nContent-Length: 99999999999\r\n\r\n{\"keys\":["),
		[]byte("POST /control/join HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n\xff\xff"),
	}
	for _, input := range inputs {
		for _, addr := range []string{n.Listen, n.RESP, n.HTTP} {
			conn, err := net.Dial("tcp", addr)
			check(t, err)
			sendAndHangUp(t, conn, input)
		}
		conn, err := transport.DialControl(testContext(t), n.Listen, nil)
		check(t, err)
		sendAndHangUp(t, conn, input)
	}
	c.refuses("key", "put", strings.Repeat("k", 4<<10+1), "v")
	refuses(t, "check the port", "get", "--addr", n.HTTP, "k")
	if !n.Running() {
		t.Fatal(n.LastWords())
	}
	l.finishUnharmed()
}

// sendAndHangUp fails the test if the node holds on to the connection.
func sendAndHangUp(t *testing.T, conn net.Conn, input []byte) {
	t.Helper()
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(hangTimeout)))
	go func() {
		_, _ = conn.Write(input) // The node may hang up first.
		_ = conn.(interface{ CloseWrite() error }).CloseWrite()
	}()
	if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
		t.Errorf("%v kept the connection after %.20q", conn.RemoteAddr(), input)
	}
}

func TestMistakesGetOneClearLine(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.run("put", "k", "kept")
	node := func(dir string, flags ...string) []string {
		return append([]string{"node", "--dir", dir, "--listen", "127.0.0.1:0", "--resp", "", "--http", ""}, flags...)
	}
	taken := c.Node(0)
	refuses(t, "in use by another node", node(taken.Dir)...)
	for _, flag := range []string{"--listen", "--resp", "--http"} {
		refuses(t, flag+" "+taken.HTTP+" is already in use", node(t.TempDir(), flag, taken.HTTP)...)
		refuses(t, "--insecure", node(t.TempDir(), flag, "0.0.0.0:0")...)
	}
	refuses(t, "--memory", node(t.TempDir(), "--memory", "lots")...)
	refuses(t, "--join", node(t.TempDir(), "--join", "nowhere")...)
	refuses(t, "--dir", "node")
	refuses(t, "unknown flag", "status", "--jsno")
	refuses(t, "unknown command", "stauts")
	refuses(t, "usage", "get")

	stranger := localtest.Start(t, localcluster.Options{})
	stranger.Kill()
	refuses(t, "belongs to cluster", node(stranger.Node(0).Dir, "--join", taken.Listen)...)
	refuses(t, "any node that is up", "status", "--addr", stranger.Node(0).Listen)
	c.prints("kept", "get", "k")
	c.sound()
}
