package resp

import (
	"maps"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// Of the commands on a key that had been read when a write to it was answered UNKNOWN, only a
// prefix may apply. So those that are read before the client has been told are refused.
//
// Later ones could go ahead, since their key queue orders them after the write. But the client may
// have sent them before it could know, and would rather have them refused too. They may still be in
// the socket, and nothing marks where they end. As a courtesy, refusals go on until one of these holds:
const (
	// The socket was empty for this long before more came.
	quietTime = 10 * time.Millisecond
	// The client has had this long to read the reply, and the node has caught up with its input.
	doubtTime = time.Second
	// The client has had this long to read the reply, whatever else is true.
	maxDoubtTime = 30 * time.Second
)

// doubts is the keys of a connection's writes that ended as UNKNOWN.
type doubts struct {
	keys   map[string]*doubt
	untold []*doubt // Their replies are about to be written.
}

type doubt struct {
	write  *command   // Nil once it has been answered.
	toldAt clock.Time // Zero until then.
}

// add records c's keys, and fails the scans that wait for it. Other commands that
// have been read are behind c in their KeyQueues, and fail with it there.
func (d *doubts) add(c *command) {
	if d.keys == nil {
		d.keys = map[string]*doubt{}
	}
	for i := range c.parts {
		d.keys[string(c.parts[i].Key)] = &doubt{write: c}
	}
	for _, later := range c.followers {
		later.fail(tryAgain, behindUnknown)
	}
}

const behindUnknown = "an earlier command on the same key has an unknown outcome"

// check fails c if it has a key that is in doubt.
func (d *doubts) check(c *command) {
	if len(d.keys) == 0 {
		return
	}
	hit := c.hasKey(func(key []byte) bool { return d.keys[string(key)] != nil })
	if c.scan != nil {
		for key := range d.keys {
			hit = c.scan.covers([]byte(key))
			if hit {
				break
			}
		}
	}
	if hit {
		c.fail(tryAgain, behindUnknown)
	}
}

// answered notes that c's reply is among those to be written next.
func (d *doubts) answered(c *command) {
	for i := range c.parts {
		if doubt := d.keys[string(c.parts[i].Key)]; doubt != nil && doubt.write == c {
			doubt.write, d.untold = nil, append(d.untold, doubt)
		}
	}
}

// told notes that those replies are being written.
func (d *doubts) told() {
	for _, doubt := range d.untold {
		doubt.toldAt = clock.Now()
	}
	d.untold = nil
}

// forgetDoubts is called when input comes: quiet if it had to be waited for, and
// behind if it was probably sent along with what came before. The lock must be held.
func (p *pipeline) forgetDoubts(quiet, behind bool) {
	if len(p.doubts.keys) == 0 {
		return
	}
	maps.DeleteFunc(p.doubts.keys, func(_ string, d *doubt) bool {
		age := p.now.Sub(d.toldAt)
		return d.toldAt != 0 && (quiet || !behind && age >= doubtTime || age >= maxDoubtTime)
	})
}
