package resp

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
)

// listed returns these fields of each line of the reply to a command.
func (c *client) listed(command string, fields ...string) (lines []string) {
	c.send(command)
	for line := range strings.Lines(strings.Trim(c.reply(), "'")) {
		lines = append(lines, strings.Join(slices.DeleteFunc(strings.Fields(line), func(field string) bool {
			name, _, isField := strings.Cut(field, "=")
			return isField && !slices.Contains(fields, name)
		}), " "))
	}
	return lines
}

func TestClientListHasTheNodesConnections(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) { d.Auth = passwords{} })
		worker, reader := d.dial(), d.dial()
		worker.script("AUTH ann write => OK")
		reader.script("CLIENT LIST => -NOAUTH\nAUTH read => OK")
		time.Sleep(5 * time.Second)
		reader.sendRaw(encode("CLIENT", "SETNAME", "a b\nid=9"))
		reader.expect("OK")
		time.Sleep(2 * time.Second)
		worker.script("CLIENT SETNAME worker => OK")
		own, other := "name=worker age=7 idle=0", "name=a?b?id=9 age=7 idle=2"
		if got := worker.listed("CLIENT LIST", "name", "age", "idle"); !slices.Equal(slices.Sorted(slices.Values(got)), []string{other, own}) {
			t.Errorf("the list is %q", got)
		}
		if got := reader.listed("CLIENT LIST", "name"); !slices.Equal(got, []string{"name=a?b?id=9"}) {
			t.Errorf("a read-only client sees %q", got)
		}
		if got := worker.listed("CLIENT INFO", "addr"); !slices.Equal(got, []string{fmt.Sprint("addr=", worker.LocalAddr())}) {
			t.Errorf("%v is listed as %q", worker.LocalAddr(), got)
		}
		worker.script("MULTI => OK\nCLIENT LIST => -ERR\nEXEC => -EXECABORT") // It could be queued thousands of times.
		reader.Close()
		worker.eventually("CLIENT LIST", func(reply string) bool { return strings.Count(reply, "\n") == 1 })
	})
}

func TestClientListAgreesWithRedis(t *testing.T) {
	ours, theirs := open(t, nil).dial(), startRedis(t)
	for _, command := range []string{"CLIENT LIST", "CLIENT SETNAME me", "CLIENT INFO", "CLIENT INFO x", "CLIENT LIST TYPE normal", "CLIENT LIST TYPE pubsub", "CLIENT LIST TYPE x",
		"CLIENT LIST TYPE", "CLIENT LIST ID", "CLIENT LIST ID x", "CLIENT LIST ID 999", "CLIENT LIST ID 999 OWN", "CLIENT LIST x y"} {
		var replies [2]string
		for i, c := range []*client{ours, theirs} {
			c.send("CLIENT ID")
			lines := c.listed(strings.Replace(command, "OWN", c.reply(), 1), strings.Fields("id addr laddr name age idle flags db sub psub ssub")...)
			replies[i] = regexp.MustCompile(`\b(id|addr|laddr|age|idle|flags)=\S+`).ReplaceAllString(fmt.Sprintf("%q", lines), "$1")
		}
		if replies[0] != replies[1] {
			t.Errorf("%s => %s, but Redis says %s", command, replies[0], replies[1])
		}
	}
}
