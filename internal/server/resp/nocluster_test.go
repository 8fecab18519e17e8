package resp

import (
	"strings"
	"testing"
)

// An MSET that went key by key would not be atomic, and an ERR would not be sent again.
func TestANodeThatHasYetToJoinBeginsNoTransaction(t *testing.T) {
	d := open(t, func(d *frontend) { d.fake.version = 0 })
	for line := range strings.Lines("MGET a b\nDELRANGE a b\nWATCH a\nSCRIPT LOAD x") {
		d.dial().script(strings.TrimSpace(line) + " => -TRYAGAIN")
	}
	for _, write := range []string{"MSET a 1 b 1", "DEL a b", "RENAME a b", "EVAL return 1 b", "MULTI => OK\nINCR b => QUEUED\nEXEC"} {
		d.dial().script(write + " => -TRYAGAIN\nSET b 2 => -TRYAGAIN")
	}
	d.dial().script("RANGE a z => []")
}
