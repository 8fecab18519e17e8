package certs

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/net/quota"
)

func TestAConnectionEndsWithAnIntermediateThatItNeeds(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		synctest.Test(t, func(t *testing.T) {
			authority := func(name string, issuer *forged, lifetime time.Duration) *forged {
				return forge(name, issuer, func(c *x509.Certificate) {
					c.IsCA, c.KeyUsage, c.NotAfter = true, x509.KeyUsageCertSign, time.Now().Add(lifetime)
				})
			}
			root := authority("root", nil, time.Hour)
			needed, spare, old := authority("needed", root, 10*time.Minute), authority("spare", root, time.Minute), authority("old", root, -time.Minute)
			node := must(NewAuthority(t.TempDir())).keyring("n", Node)
			node.loaded.Load().roots.AddCert(root.cert)

			near, far := net.Pipe()
			account := quota.NewPool(quota.Limits{Connections: 2, Clients: 1}).Admit(near)
			defer account.Close()
			go io.Copy(io.Discard, account.Secure(near, node.Serving()))
			chain, began := forgedChain(forge("leaf", needed), needed, spare, old), time.Now()
			io.Copy(io.Discard, tls.Client(far, &tls.Config{
				InsecureSkipVerify: true, MaxVersion: version,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil },
			}))
			if lasted := time.Since(began).Round(time.Second); lasted != 10*time.Minute {
				t.Errorf("the connection lasted %v", lasted)
			}
		})
	}
}
