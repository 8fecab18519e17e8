package transport

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// A client must finish a frame within one to two stallTicks, and begin one
	// within idleTicks. A client that was idle dials again when it has to.
	stallTick = 30 * time.Second
	idleTicks = 120
)

// A stallGuard frees the memory and the place of a client that has stopped. It
// costs the reader a counter, where a deadline would cost it a timer each frame.
type stallGuard struct {
	steps atomic.Uint64 // Odd between a frame's header and its end.
}

func (g *stallGuard) readBody(in *frameReader, size int) ([]byte, error) {
	g.steps.Add(1)
	defer g.steps.Add(1)
	return in.readBody(size)
}

func (g *stallGuard) withinFrame() bool { return g.steps.Load()%2 == 1 }

func (g *stallGuard) watch(ctx context.Context, conn io.Closer) {
	tick := time.NewTicker(stallTick)
	defer tick.Stop()
	var last uint64
	for still := 0; still < idleTicks && (still == 0 || last%2 == 0); {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if steps := g.steps.Load(); steps == last {
			still++
		} else {
			last, still = steps, 0
		}
	}
	conn.Close()
}
