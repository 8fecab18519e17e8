package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

var self = Identity{Cluster: 7, Node: 1}

func listen(t testing.TB, tlsConfig *tls.Config) (*Server, string) {
	l, err := bubble.Listen()
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(l, tlsConfig, nil, nil)
	t.Cleanup(func() { s.Close() })
	return s, l.Addr().String()
}

func wantRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a refusal with %q", err, text)
	}
}

func TestStrangersAreRefusedWithAReason(t *testing.T) {
	s, addr := listen(t, nil)
	_, err := Dial(t.Context(), addr, nil, Identity{})
	wantRefusal(t, err, "not serving yet")
	s.Activate(Services{Self: self})
	for _, test := range []struct {
		hello wire.Hello
		want  string
	}{
		{wire.Hello{Lane: wire.LaneClient, Cluster: 8}, "belongs to cluster"},
		{wire.Hello{Lane: wire.LaneClient, To: 2}, "this is node n1, not n2"},
		{wire.Hello{Lane: wire.LaneRaft, From: 2, To: 1}, "belongs to cluster"},
		{wire.Hello{Lane: wire.LaneHeartbeat, Cluster: 7, From: 2}, "this is node n1"},
		{wire.Hello{Lane: wire.LaneSnapshot, Cluster: 7, To: 1}, "not a peer"},
		{wire.Hello{Lane: 99}, "malformed"},
	} {
		_, _, err := Dialer(nil).dial(t.Context(), addr, nil, test.hello, "")
		wantRefusal(t, err, test.want)
	}
}

func TestGarbageGetsAReasonAndHarmsNobody(t *testing.T) {
	s, addr := listen(t, nil)
	s.Activate(Services{Self: self, Clients: echo})
	opening := magic + string(rune(wire.Version))
	for input, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":             "native port",
		magic + "\x63":                       "protocol version 99",
		opening + "\xff\xff\xff\xff0000":     "over the limit",
		opening + "\x01\x00\x00\x000000\x01": "checksum",
	} {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(conn, input)
		if got, _ := io.ReadAll(conn); !strings.Contains(string(got), want) {
			t.Errorf("%q: got %q, want %q", input, got, want)
		}
		conn.Close()
	}
	eventualRoundTrip(t, connect(t, addr, nil), "still up")
}

func TestControlLaneCarriesHTTPBeforeActivation(t *testing.T) {
	ca := newAuthority(t)
	s, addr := listen(t, ca.config("n1", roleNode))
	go http.Serve(s.Control(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "hello") }))
	client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return DialControl(ctx, addr, ca.config("alice", "admin"))
	}}}
	resp, err := client.Get("http://" + addr)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, _ := io.ReadAll(resp.Body); string(body) != "hello" {
		t.Fatalf("got %q", body)
	}
}

func TestSnapshotLaneLosesNoByteToTheHello(t *testing.T) {
	s, addr := listen(t, nil)
	s.Activate(Services{Self: self, Snapshots: func(from ranges.NodeID, conn net.Conn) { fmt.Fprint(conn, from) }})
	p := NewPeers(PeerConfig{Self: Identity{Cluster: 7, Node: 2}, Address: func(ranges.NodeID) (string, bool) { return addr, true }})
	conn, err := p.DialSnapshot(t.Context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, _ := io.ReadAll(conn); string(got) != "n2" {
		t.Fatalf("got %q", got)
	}
}

func TestTLS(t *testing.T) {
	ca := newAuthority(t)
	s, addr := listen(t, ca.config("n1", roleNode))
	s.Activate(Services{Self: self, Snapshots: func(ranges.NodeID, net.Conn) {}, Clients: serveFunc(func(who Principal, c *Call) {
		c.Answer(wire.Response{Value: []byte(who.Name + " " + who.Role)})
	})})
	eventualRoundTrip(t, connect(t, addr, ca.config("alice", "reader")), "alice reader")

	snapshot := wire.Hello{Lane: wire.LaneSnapshot, Cluster: 7, From: 2, To: 1}
	_, _, err := Dialer(nil).dial(t.Context(), addr, ca.config("alice", "admin"), snapshot, "")
	wantRefusal(t, err, "node's certificate")
	if conn, _, err := Dialer(nil).dial(t.Context(), addr, ca.config("n2", roleNode), snapshot, ""); err != nil {
		t.Error(err)
	} else {
		conn.Close()
	}

	_, err = Dial(t.Context(), addr, nil, self)
	wantRefusal(t, err, "needs TLS")
	_, plain := listen(t, nil)
	_, err = Dial(t.Context(), plain, ca.config("alice", "reader"), self)
	wantRefusal(t, err, "does not use TLS")

	forged := newAuthority(t).config("mallory", roleNode)
	forged.RootCAs = ca.pool
	if _, err := Dial(t.Context(), addr, forged, self); err == nil {
		t.Error("another authority's certificate was accepted")
	}
}

type authority struct {
	t    *testing.T
	root tls.Certificate
	pool *x509.CertPool

	lifetime time.Duration // Of what it issues next.
}

func newAuthority(t *testing.T) *authority {
	a := &authority{t: t, pool: x509.NewCertPool(), lifetime: time.Hour}
	a.root = a.issue(&x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, IsCA: true, BasicConstraintsValid: true})
	a.pool.AddCert(a.root.Leaf)
	return a
}

func (a *authority) issue(template *x509.Certificate) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template.NotAfter = time.Now().Add(a.lifetime)
	parent, signer := a.root.Leaf, a.root.PrivateKey
	if parent == nil {
		parent, signer = template, private
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		a.t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}
}

func (a *authority) config(name, role string) *tls.Config {
	cert := a.issue(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	})
	return &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: a.pool, ClientCAs: a.pool, ClientAuth: tls.RequireAndVerifyClientCert}
}

func FuzzOpening(f *testing.F) {
	var good bytes.Buffer
	writeOpening(&good, wire.Hello{Lane: wire.LaneRaft, Cluster: 7, From: 2, To: 1}.Append)
	f.Add(good.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) { readOpening(bytes.NewReader(b), maxHelloFrame, wire.ReadHello) })
}

func TestClientsAreTurnedAwayForAWhile(t *testing.T) {
	s, addr := listen(t, nil)
	s.Activate(Services{Self: self})
	conn, err := Dial(t.Context(), addr, nil, self)
	if err != nil {
		t.Fatal(err)
	}
	s.TurnAwayClients(clock.Never)
	<-conn.Done()
	_, err = Dial(t.Context(), addr, nil, self)
	wantRefusal(t, err, "too far behind")
	control, err := DialControl(t.Context(), addr, nil)
	if err != nil {
		t.Fatalf("an operator is turned away too: %v", err)
	}
	control.Close()

	s.TurnAwayClients(clock.Now())
	conn, err = Dial(t.Context(), addr, nil, self)
	if err != nil {
		t.Fatalf("after that time: %v", err)
	}
	conn.Close()
}

// The Services take a caller without a role for one on a port without TLS, which may do anything.
func TestTLSAdmitsNoCallerWithoutARole(t *testing.T) {
	ca := newAuthority(t)
	lax := ca.config("n1", roleNode)
	lax.ClientAuth = tls.VerifyClientCertIfGiven
	s, addr := listen(t, lax)
	s.Activate(Services{Self: self, Clients: echo})
	anonymous := ca.config("alice", "reader")
	anonymous.Certificates = nil
	for _, cfg := range []*tls.Config{anonymous, ca.config("alice", "")} {
		for _, lane := range []wire.Lane{wire.LaneClient, wire.LaneControl} {
			_, _, err := Dialer(nil).dial(t.Context(), addr, cfg, wire.Hello{Lane: lane}, "")
			wantRefusal(t, err, "with a role")
		}
	}
}
