package resp

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/net/rawio"
)

// The first commands are still in a pack, for which the node is reading more. Only Linux is asked what has come.
func TestAStopThatComesBeforeAPipelinesFirstWriteCutsNothing(t *testing.T) {
	const count = 1500 // More than one read takes.
	sent := make(chan bool)
	c := open(t, func(d *frontend) {
		d.port = tappedPort{d.port, func(_ *rawio.Conn, read []byte) {
			if bytes.Contains(read, []byte("SET")) {
				<-sent
				d.beginStop()
			}
		}}
	}).dial()
	c.script("PING => PONG")
	c.sendRaw(strings.Repeat(encode("SET", "n", "1"), count))
	close(sent)
	c.expect(append(slices.Repeat([]string{"OK"}, count), "closed")...)
}
