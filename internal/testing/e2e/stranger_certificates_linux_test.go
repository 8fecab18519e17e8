package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"flag"
	"io"
	"math/big"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

var strangers = flag.Int("strangers", 200, "how many connections without credentials TestStrangersCertificates keeps open to each node")

// A list of 70 candidates for a certificate's issuer would cost the built-in check 70 signatures, and a stranger
// nothing, since the bytes can be recorded. Valid clients must go on being served.
//
// The control sends as many bytes on as many connections, in certificates that name no candidate.
func TestStrangersCertificatesDoNotStarveACluster(t *testing.T) {
	needsCores(t, 4)
	for _, issuer := range []string{"control", "candidate"} {
		t.Run(issuer, func(t *testing.T) {
			s := besiege(t, 512, 4096, 16)
			flight := slices.Concat(clientHello, certificateFlight(t, issuer))
			probes := s.probes(t, s.Node(0), s.Node(1))

			ctx, stop := context.WithCancel(testContext(t))
			var running sync.WaitGroup
			var sent atomic.Int64
			for _, p := range probes {
				running.Go(func() { p.repeat(ctx) })
			}
			for _, n := range s.Nodes() {
				for range *strangers {
					running.Go(func() { replayAsStranger(ctx, n, flight, &sent) })
				}
			}
			const length = 20 * time.Second
			time.Sleep(length)
			stop()
			running.Wait()

			t.Logf("%d handshakes of %d bytes in %v", sent.Load(), len(flight), length)
			for _, p := range probes {
				t.Logf("%s: %d served, %d failed, slowest %v", p.name, p.served, p.failed, p.slowest.Round(time.Millisecond))
				if p.failed > 0 || p.served == 0 {
					t.Errorf("%s were not all served: %v", p.name, p.firstFailure)
				}
			}
			s.checkNodes(t)
		})
	}
}

// replayAsStranger sends flight on one connection after another, at most once in two seconds.
func replayAsStranger(ctx context.Context, n *localcluster.Node, flight []byte, sent *atomic.Int64) {
	h := hostile{ctx: ctx}
	for ctx.Err() == nil {
		pause := time.After(2 * time.Second)
		_ = h.dial(n.RESP, func(conn net.Conn) error {
			sent.Add(1)
			_, _ = conn.Write(flight)
			_, err := io.Copy(io.Discard, conn)
			return err
		})
		select {
		case <-pause:
		case <-ctx.Done():
		}
	}
}

// certificateFlight returns the records of a TLS 1.2 Certificate message, which is not encrypted. The first
// certificate names issuer as its own, and all the others are called "candidate". None has signed any other.
func certificateFlight(t *testing.T, issuer string) (records []byte) {
	uint24 := func(n int) []byte { return []byte{byte(n >> 16), byte(n >> 8), byte(n)} }
	issue := func(subject, issuer string) []byte {
		key, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
		check(t, err)
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, SubjectKeyId: []byte{1},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: true,
		}
		der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, key.Public(), key)
		check(t, err)
		return append(uint24(len(der)), der...)
	}
	list := issue("stranger", issuer)
	candidates := 0
	for ; len(list) < 30<<10; candidates++ {
		list = append(list, issue("candidate", "nobody")...)
	}
	t.Logf("%d candidates", candidates)
	message := slices.Concat([]byte{11}, uint24(3+len(list)), uint24(len(list)), list)
	message = append(append(message, 16, 0, 0, 33, 32), make([]byte, 32)...) // A ClientKeyExchange, after which any check is due.
	for piece := range slices.Chunk(message, 16<<10) {
		records = append(append(records, 22, 3, 3, byte(len(piece)>>8), byte(len(piece))), piece...)
	}
	return records
}
