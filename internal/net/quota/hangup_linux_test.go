package quota

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

// An impatient connection closes as soon as it has to wait.
type impatient struct{ net.Conn }

func (c impatient) Read([]byte) (int, error) {
	c.Close()
	return 0, net.ErrClosed
}

func TestAClientThatHasGivenUpCostsNoHandshake(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	_ = tls.Client(impatient{far}, &tls.Config{ServerName: "node"}).Handshake()
	for !hungUp(near) {
		time.Sleep(time.Millisecond)
	}
	_ = OrDefault(nil).Admit(near).Secure(near, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		t.Error("its ClientHello was answered")
		return nil, net.ErrClosed
	}}).Handshake()
}
