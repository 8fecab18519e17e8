package transport

import (
	"net"
	"runtime"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/net/quota"
)

func TestABacklogIsNotCopiedAsItGrows(t *testing.T) {
	const items = 24
	near, far := net.Pipe()
	defer near.Close()
	pool := quota.NewPool(quota.Limits{Connections: 2, Clients: 1, Bytes: 1 << 30})
	out, value := newOutbox(far, pool.AdmitPeer(far)), make([]byte, 1<<20)
	fill := func() {
		for id := range uint64(items) {
			out.put(itemCall, id, maxUnsentBytes, func(b []byte) []byte { return append(b, value...) })
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fill()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 3*items<<20 || out.queuedBytes() < items<<20 {
		t.Errorf("queuing %d bytes allocated %d", out.queuedBytes(), took)
	}

	go out.flush()
	in := frameReader{from: near, limit: maxResponseFrame}
	for want := range uint64(items) {
		body, err := in.read()
		r := codec.NewReader(body)
		r.Int() // The clock.
		if kind, id := codec.Uint[itemKind](r), codec.Uint[uint64](r); err != nil || kind != itemCall || id != want {
			t.Fatalf("item %d came as %d, with error %v", want, id, err)
		}
	}
	out.flush()
	fill()
	out.close()
	if held := pool.Usage().Bytes; held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}
