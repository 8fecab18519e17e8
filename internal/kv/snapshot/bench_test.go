package snapshot

import (
	"context"
	"net"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// BenchmarkUnpaced finds what one receiver can take, over loopback onto a real
// disk, when the budget is not the limit.
func BenchmarkUnpaced(b *testing.B) {
	for name, pairs := range map[string]int{"empty": 0, "570KB": 570, "256MB": 256_000} {
		b.Run(name, func(b *testing.B) {
			db, err := engine.Open(b.TempDir(), engine.Options{})
			if err != nil {
				b.Fatal(err)
			}
			b.Cleanup(func() { db.Close() })
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				b.Fatal(err)
			}
			defer listener.Close()
			to := newPeer(b, 2, db, nil)
			from := newPeer(b, 1, nil, func(context.Context, ranges.NodeID) (net.Conn, error) {
				return net.Dial("tcp", listener.Addr().String())
			})
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go func() {
						defer conn.Close()
						to.Serve(1, conn)
					}()
				}
			}()
			from.SetRate(1 << 40)
			to.SetRate(1 << 40)
			b.SetBytes(int64(pairs) * 1000)
			b.ResetTimer()
			var sends []*send
			for id := range ranges.RangeID(b.N) {
				sends = append(sends, from.offer(id+2, 2, pattern{pairs: pairs, valueBytes: 1000}, ranges.Balance))
			}
			succeeds(b, sends...)
		})
	}
}
