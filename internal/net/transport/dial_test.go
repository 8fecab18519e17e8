package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
)

func TestALostAttemptToConnectIsOvertakenAndClosed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		late, latePeer := net.Pipe()
		prompt, _ := net.Pipe()
		var attempts atomic.Int32
		conn, err := firstToEnd(t.Context(), func(ctx context.Context) (net.Conn, error) {
			switch attempts.Add(1) {
			case 1:
				<-ctx.Done()
				return late, nil // It got through just as it was canceled.
			case 2:
				return prompt, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if conn != prompt || err != nil {
			t.Fatalf("got %v, %v", conn, err)
		}
		if _, err := latePeer.Read(make([]byte, 1)); err != io.EOF {
			t.Fatalf("the late connection was not closed: %v", err)
		}
	})
}
