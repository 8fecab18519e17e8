package e2e

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

var (
	boundaryBytes = flag.Int("boundary-bytes", wire.MaxKeyBytes, "the length of the keys at which TestUnreadLocates splits")
	locaters      = flag.Int("locaters", 150, "how many connections its hostile client has")
)

// The answer to a Locate is forecast at 256 bytes a route, while a route's keys may have 8 KiB.
//
//gate:disk
func TestUnreadLocatesStayWithinMemory(t *testing.T) {
	needsCores(t, 4)
	s := besiege(t, 512, 4096, 16)
	for first := 0; first < wire.MaxLocateRoutes; first += 128 {
		args := []string{"split"}
		for i := range 128 {
			args = append(args, fmt.Sprintf("s%0*d", *boundaryBytes-1, first+i))
		}
		s.run(args...)
	}
	s.wait()
	s.checkNodes(t)

	const itemLocate = 2
	var body []byte
	for id := range uint64(32) {
		body = wire.Locate{Key: []byte("s"), Limit: wire.MaxLocateRoutes}.Append(codec.AppendUint(append(body, itemLocate), id))
	}
	s.suffer(t, abuse{clients: *locaters, do: func(h *hostile) error {
		return h.neverRead(h.follower.Listen, nativeHello(), frame(body))
	}}, 5*time.Second)
}
