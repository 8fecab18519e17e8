package redisload

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// ask sends one request to a server that gives a fixed reply and hangs up.
func ask(t *testing.T, op wire.Op, reply string) (resp wire.Response, err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				if _, err := c.Read(make([]byte, 1024)); err == nil {
					c.Write([]byte(reply))
				}
			}()
		}
	}()
	p := NewPool(1, 4096, nil)
	defer p.Close()
	if err := p.Add(t.Context(), l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	ended := make(chan bool)
	p.Start(wire.Request{Op: op, Key: []byte("k")}, time.Minute, func(r wire.Response, e error) { resp, err = r, e; close(ended) })
	<-ended
	return resp, err
}

func TestRepliesMeanWhatTheRouterWouldSay(t *testing.T) {
	for _, tc := range []struct {
		op    wire.Op
		reply string
		code  wire.Code
		err   error
	}{
		{wire.Get, "$0\r\n\r\n", wire.OK, nil},
		{wire.Get, "$-1\r\n", wire.No, nil},
		{wire.CompareAndSet, "$-1\r\n", wire.No, nil},
		{wire.Delete, ":0\r\n", wire.OK, nil},
		{wire.DeleteIfPresent, ":0\r\n", wire.No, nil},
		{wire.Increment, "-ERR value is not an integer or out of range\r\n", wire.NotInteger, nil},
		{wire.Get, "+OK\r\n", wire.Invalid, nil},
		{wire.Put, "-TRYAGAIN: later\r\n", 0, router.ErrNotApplied},
		{wire.Put, "-TRYAGAIN later\r\n", 0, router.ErrNotApplied},
		{wire.Put, "-UNKNOWN perhaps\r\n", 0, router.ErrUnknown},
		{wire.Put, "", 0, router.ErrUnknown},
		{wire.Scan, "*2\r\n$1\r\nk\r\n", 0, router.ErrNotApplied},
	} {
		if resp, err := ask(t, tc.op, tc.reply); resp.Code != tc.code || !errors.Is(err, tc.err) {
			t.Errorf("op %d, %q: code %d, %v", tc.op, tc.reply, resp.Code, err)
		}
	}
}

func FuzzReply(f *testing.F) {
	f.Add([]byte("*2\r\n$1\r\nk\r\n$1\r\nv\r\n"))
	f.Fuzz(func(_ *testing.T, b []byte) {
		if r, err := readReply(bufio.NewReader(bytes.NewReader(b))); err == nil {
			r.response(wire.Scan)
		}
	})
}
