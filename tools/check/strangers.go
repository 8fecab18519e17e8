//go:build linux

package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// credentials are an admin's, for a cluster with TLS.
type credentials struct {
	dir, password string
	config        *tls.Config
	web           http.Client
}

// secure makes a cluster of up to that many nodes use TLS.
func (r *run) secure(nodes int) {
	ca := filepath.Join(r.dir, "ca")
	certs := func(args ...string) string {
		out, err := exec.Command(r.binary, append([]string{"certs", "--ca", ca}, args...)...).Output()
		r.must("certs", err)
		return strings.TrimSpace(string(out))
	}
	names := []string{"node", "db"}
	for host := 1; host <= nodes; host++ {
		names = append(names, r.ipOf(host))
	}
	certs("ca")
	certs(names...)
	certs("client", "admin", "--role", "admin")
	password := certs("password", "admin-pw", "--role", "admin")
	authority, err := os.ReadFile(filepath.Join(ca, "ca.crt"))
	r.must("trust the cluster", err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	r.admin = credentials{filepath.Join(ca, "admin"), password, config, http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone()}, Timeout: web.Timeout}}
	r.nodeFlags = append(r.nodeFlags, "--certs", filepath.Join(ca, "db"))
}

// strangersHandshakes has strangers replay a costly handshake at each port of each node in turn. Then a node of that cluster fails.
func strangersHandshakes(r *run) {
	r.secure(3)
	r.found(3)
	r.startRedisProbes()
	r.startLoad()
	flight := slices.Concat(clientHello(), r.strangersCertificates())
	for _, port := range []func(*node) string{(*node).respAddr, (*node).listen, (*node).httpAddr} {
		var sent atomic.Int64
		strangers, name := newGroup(), "strangers at "+port(r.nodes[0])
		span := r.phase(name, func() {
			for i := range 200 * len(r.nodes) {
				strangers.Go(func(ctx context.Context) { replay(ctx, port(r.nodes[i%len(r.nodes)]), flight, &sent) })
			}
			time.Sleep(6 * time.Second)
			_, err := r.execute(r.binary, 5*time.Second, "get", keyIn(1, "counter"))
			r.expect(err == nil, "%s: a new client was not served within 5 s: %v", name, err)
			time.Sleep(6 * time.Second)
			strangers.stop()
			r.settle()
		})
		r.note("%s: %d handshakes", name, sent.Load())
		r.expectRedisServes(name, span, r.nodes)
	}
	r.endure(crash, r.busiest(), 12*time.Second, true)
	r.endure(pause, r.planner(), 12*time.Second, true)
}

// replay sends flight on one connection after another, at most once in two seconds.
func replay(ctx context.Context, addr string, flight []byte, sent *atomic.Int64) {
	for ctx.Err() == nil {
		next := time.After(2 * time.Second)
		if conn, err := net.DialTimeout("tcp", addr, time.Second); err == nil {
			sent.Add(1)
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			_, _ = conn.Write(flight) // The node may close it at any time.
			_, _ = io.Copy(io.Discard, conn)
			stop()
			conn.Close()
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// clientHello returns the first record of a TLS 1.2 client, whose later messages are not encrypted.
func clientHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "localhost", MaxVersion: tls.VersionTLS12}).Handshake()
	hello := make([]byte, 4096)
	size, _ := far.Read(hello)
	return hello[:size]
}

// strangersCertificates returns the records of 30 KB of certificates. All but the first bear the name of its issuer, and none has signed it.
func (r *run) strangersCertificates() (records []byte) {
	sized := func(b []byte) []byte {
		return append([]byte{byte(len(b) >> 16), byte(len(b) >> 8), byte(len(b))}, b...)
	}
	issue := func(subject, issuer string) []byte {
		key, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
		r.must("make a key", err)
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, SubjectKeyId: []byte{1},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: true,
		}
		der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		r.must("make a certificate", err)
		return sized(der)
	}
	list := issue("stranger", "candidate")
	for len(list) < 30<<10 {
		list = append(list, issue("candidate", "nobody")...)
	}
	const certificate, keyExchange = 11, 16
	messages := slices.Concat([]byte{certificate}, sized(sized(list)), []byte{keyExchange}, sized(append([]byte{32}, make([]byte, 32)...)))
	for piece := range slices.Chunk(messages, 16<<10) {
		records = append(append(records, 22, 3, 3, byte(len(piece)>>8), byte(len(piece))), piece...)
	}
	return records
}
