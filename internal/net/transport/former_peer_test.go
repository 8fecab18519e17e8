package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/net/effort"
)

func TestAFormerPeerIsDialedOnlyForSomethingToSend(t *testing.T) {
	var up atomic.Bool
	refused := make(chan struct{}, maxDials)
	one, two := startPair(t, nil, func(cfg *PeerConfig) {
		cfg.suspectAfter = time.Nanosecond // So the node is a former peer right after each heartbeat.
		cfg.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if !up.Load() {
				refused <- struct{}{}
				return nil, errors.New("refused")
			}
			return patientDialer(ctx, addr)
		}
	})
	one.send(heartbeat(1))
	<-refused
	select {
	case <-refused:
		t.Fatal("it was dialed again with nothing new to send")
	case <-time.After(effort.RedialTime): // A slow machine can only make this pass.
	}
	up.Store(true)
	one.send(heartbeat(2))
	<-two.heartbeats
}
