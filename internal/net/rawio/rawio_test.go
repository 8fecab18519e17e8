package rawio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (a, b *Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return Wrap(dialed).(*Conn), Wrap(accepted).(*Conn)
}

func TestOfferStopsAtAFullSocketAndWriteGoesOn(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 64<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	n, err := a.Offer(sent)
	if err != nil || n == 0 || n == len(sent) {
		t.Fatalf("offered %d of %d bytes: %v", n, len(sent), err)
	}
	go func() {
		defer a.Close()
		a.Write(sent[n:])
	}()
	if got, err := io.ReadAll(struct{ io.Reader }{b}); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, or the wrong ones: %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndAWait(t *testing.T) {
	a, _ := pair(t)
	a.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read past its deadline: %v", err)
	}
	if _, err := a.Write(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write past its deadline: %v", err)
	}
	a.SetDeadline(time.Time{})
	time.AfterFunc(10*time.Millisecond, func() { a.Close() })
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read across a close: %v", err)
	}
}
