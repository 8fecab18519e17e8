package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// wantNoShiftedReply reads as phpredis 5 does, which takes only the first byte of an error of SCAN.
func wantNoShiftedReply(t *testing.T, options ...string) {
	for _, cursor := range []string{"7", fmt.Sprint(silentCursor)} {
		c := open(t, nil).dial()
		c.script("MSET a 1 b 2 => OK")
		c.sendRaw(encode(append([]string{"SCAN", cursor}, options...)...))
		c.in.ReadByte()
		c.sendRaw(encode("GET", "a"))
		if rest, _ := c.in.ReadString('\n'); !strings.HasPrefix(rest, "ERR invalid") && !strings.HasPrefix(rest, "TRYAGAIN ") {
			t.Errorf("the error is %q", rest)
		}
		c.sendRaw(encode("GET", "b"))
		if got := c.reply(); got != "closed" {
			t.Errorf("GET b got the reply to another command: %s", got)
		}
	}
}

func TestPhpredisGetsNoShiftedReplyAfterAFailedScan(t *testing.T) {
	wantNoShiftedReply(t, "COUNT", "10", "MATCH", "*")
}

func TestPhpredisGetsNoShiftedReplyAfterAScanThatOthersSendToo(t *testing.T) {
	if knownbug.Expect(t, "phpredis-scan-shifts-replies", "the reply to another command") {
		return
	}
	wantNoShiftedReply(t, "MATCH", "*")
}

func TestOtherClientsKeepTheirConnectionsAfterAFailedScan(t *testing.T) {
	d := open(t, nil)
	for _, steps := range [][]string{
		{"SCAN 0 COUNT 10 MATCH * => ['0' []]"},
		{"SCAN 7 MATCH * COUNT 10 => -ERR"},
		{"scan 7 COUNT 10 MATCH * => -ERR"},
		{"SCAN 7 count 10 match * => -ERR"},
		{"SCAN 7 COUNT 10 MATCH * => -ERR\nPING => PONG"},
		{"CLIENT SETINFO LIB-NAME jedis => OK", "SCAN 7 COUNT 10 MATCH * => -ERR"},
	} {
		c := d.dial()
		for _, step := range append(steps, "PING => PONG") {
			c.script(step)
		}
	}
}
