package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/net/rawio"
)

// The loop offers answers, so a client that does not read must not be able to block it.
func TestOfferUnderTLSNeitherBlocksNorNeedsTheWriter(t *testing.T) {
	ca := newAuthority(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed := make(chan *tls.Conn)
	go func() {
		conn, err := tls.Dial("tcp", l.Addr().String(), ca.config("alice", "admin"))
		if err != nil {
			t.Error(err)
		}
		dialed <- conn
	}()
	raw, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	near := tls.Server(&diverter{Conn: rawio.Wrap(raw)}, ca.config("n1", roleNode))
	if err := near.Handshake(); err != nil {
		t.Fatal(err)
	}
	far := <-dialed
	defer far.Close()

	const items = 1000 // More than the sockets hold.
	payload := bytes.Repeat([]byte("x"), smallWriteBytes/2)
	out, in := newOutbox(near, nil), frameReader{from: far, limit: maxResponseFrame}
	offer := func(id uint64) {
		out.put(itemCall, id, 2*items*len(payload), func(b []byte) []byte { return codec.AppendBytes(b, payload) })
		out.offer()
	}
	next := uint64(0)
	expect := func(through uint64) {
		for next <= through {
			body, err := in.read()
			if err != nil {
				t.Fatal(err)
			}
			for r := codec.NewReader(body); r.More(); next++ {
				if _, id := codec.Uint[itemKind](r), codec.Uint[uint64](r); id != next || !bytes.Equal(r.Bytes(), payload) {
					t.Fatalf("item %d came in the place of %d, or damaged", id, next)
				}
			}
		}
	}
	offer(0)
	expect(0)
	for id := range uint64(items) {
		offer(1 + id)
	}
	go out.run(t.Context().Done())
	expect(items)
}

func TestWhatTLSWritesByItselfIsBoundedAndKeepsItsPlace(t *testing.T) {
	d := divert(&diverter{})
	d.Write([]byte("new keys, "))
	if got, err := d.encrypt(d, nil, []byte("answers")); err != nil || string(got) != "new keys, answers" {
		t.Errorf("got %q, %v", got, err)
	}
	d.Write(make([]byte, maxUnpromptedBytes))
	if _, err := d.Write([]byte("more")); !errors.Is(err, errUnprompted) {
		t.Errorf("got %v", err)
	}
}
