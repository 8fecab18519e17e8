package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// getDelLongValues has a client ask for more long values than its node has room for, and read nothing for a while.
// It has had some short ones before.
func getDelLongValues(t *testing.T, short int) {
	const long = 64
	value, proceed := strings.Repeat("v", wire.MaxValueBytes), make(chan struct{})
	var commands []string
	c := open(t, func(d *frontend) {
		d.Quota = withBytes(16 << 20)
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Key) != "missing" {
				<-proceed
			}
			return nil
		}
		for i := range long {
			d.fake.data[fmt.Sprint("job", i)], commands = []byte(value), append(commands, fmt.Sprint("GETDEL job", i))
		}
	}).dial()
	for range short {
		c.script("GETDEL missing => nil")
	}
	c.send(commands...)
	time.Sleep(200 * time.Millisecond)
	close(proceed)
	time.Sleep(500 * time.Millisecond)
	for range long {
		if reply := c.reply(); reply != "-TRYAGAIN" && reply != "'"+value+"'" {
			t.Fatalf("a value was destroyed, and its client got %.20s", reply)
		}
	}
}

func TestGetDelDestroysNoValueForWhichThereIsNoRoom(t *testing.T) { getDelLongValues(t, 0) }

func TestGetDelDestroysNoLongValueAfterShortOnes(t *testing.T) {
	getDelLongValues(t, 200)
}

// To promise each of them the longest value would let a few that wait for a silent range stop all others.
func TestGetDelsThatWaitForASilentRangeStopNoOthers(t *testing.T) {
	const stuck = 64
	arrived, proceed := make(chan bool, stuck), make(chan bool)
	d := open(t, func(d *frontend) {
		d.Quota = withBytes(16 << 20)
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if strings.HasPrefix(string(req.Key), "silent") {
				arrived <- true
				<-proceed
			}
			return nil
		}
	})
	defer close(proceed)
	other := d.dial()
	for i := range stuck {
		waiting := d.dial()
		waiting.script(strings.Repeat("GETDEL missing => nil\n", 200))
		waiting.send(fmt.Sprint("GETDEL silent", i))
		<-arrived
	}
	other.script("GETDEL missing => nil")
}

// Without that the range would destroy a value of any length, whether or not the node can hold it.
func TestEachWriteThatDestroysAValueLimitsItsLength(t *testing.T) {
	rooms := make(chan uint32, 1)
	c := open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			rooms <- req.Options.Room
			return nil
		}
	}).dial()
	for _, command := range []string{"GETDEL k", "GETSET k v", "SET k v GET", "GETEX k EXAT 1"} {
		c.send(command)
		if reply := c.reply(); strings.HasPrefix(reply, "-") {
			t.Fatalf("%s got %s", command, reply)
		}
		if room := <-rooms; room != wire.MaxKeptValueBytes {
			t.Errorf("%s has room for %d bytes", command, room)
		}
	}
}
