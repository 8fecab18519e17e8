package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
	"github.com/drover-kv/drover/internal/base/wire"
)

func TestAListIsComparedWithoutWaitingLongForTheDead(t *testing.T) {
	for _, test := range []struct {
		list    string
		refused bool
		takes   time.Duration
		dials   int32
	}{
		{"first", false, 0, 0},
		{"first first ours1 ours2", false, 0, 2},
		{"first ours1 theirs", true, 0, 2},
		{"first theirs-far silent", true, 2 * silenceOutvoted, 2},
		{"first closed1 closed2 closed3 closed4 closed5 theirs", true, 0, 6},
		{"first ours1 closed", false, 0, 2},
		{"first ours1 silent", false, silenceOutvoted, 2},
		{"first silent1 silent2", false, silenceAlone, 2},
		{"first ours1 ours2 ours3 ours4 ours5 ours6 ours7", false, 0, maxCompared},
	} {
		virtual.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			dialer := Dialer(func(ctx context.Context, addr string) (net.Conn, error) {
				dials.Add(1)
				if strings.HasPrefix(addr, "closed") {
					return nil, errors.New("refused")
				} else if strings.HasPrefix(addr, "silent") {
					<-ctx.Done()
					return nil, ctx.Err()
				} else if strings.HasSuffix(addr, "far") {
					time.Sleep(2 * silenceOutvoted)
				}
				welcome := wire.Welcome{Cluster: 1, Node: 1}
				if strings.HasPrefix(addr, "theirs") {
					welcome.Cluster = 2
				}
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					if _, err := readOpening(far, maxHelloFrame, wire.ReadHello); err == nil {
						_ = writeOpening(far, welcome.Append)
					}
				}()
				return near, nil
			})
			began := time.Now()
			err := dialer.CompareList(t.Context(), Member{Addr: "first", Cluster: 1}, strings.Fields(test.list), nil)
			if took := time.Since(began); (err != nil) != test.refused || took != test.takes || dials.Load() > test.dials {
				t.Errorf("%s: %d dials took %v: %v", test.list, dials.Load(), took, err)
			}
		})
	}
}
