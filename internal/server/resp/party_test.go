package resp

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/routing/router"
)

// A partyWatcher notes for whom each request is made.
type partyWatcher struct {
	*fake
	parties chan admission.Party
}

func (w partyWatcher) StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	w.parties <- party
	w.fake.StartFor(party, req, timeout, done)
}

func (w partyWatcher) Push(cmd *router.Command, now clock.Time) {
	w.parties <- cmd.Party
	w.fake.Push(cmd, now)
}

func TestCommandsNameTheirParty(t *testing.T) {
	parties := make(chan admission.Party, 3)
	d := open(t, func(d *frontend) { d.Backend = partyWatcher{d.fake, parties} })
	for _, command := range []string{"GET a => nil", "RANGE a b => []", "KEYS a* => []"} {
		d.dial().script(command)
	}
	if a, b, c := <-parties, <-parties, <-parties; a == 0 || a != b || a != c {
		t.Errorf("the clients of one host are the parties %d, %d and %d", a, b, c)
	}
}
