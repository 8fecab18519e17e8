package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"net"
	"testing"
	"time"
)

type forged struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// forge makes an admin's certificate, as edited. It signs itself if there is no issuer.
func forge(name string, issuer *forged, edits ...func(*x509.Certificate)) *forged {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c := &x509.Certificate{
		SerialNumber: must(rand.Int(rand.Reader, big.NewInt(1<<62))),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{string(Admin)}},
		NotBefore:    time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, edit := range edits {
		edit(c)
	}
	if issuer == nil {
		issuer = &forged{c, key}
	}
	return &forged{must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, c, issuer.cert, key.Public(), issuer.key)))), key}
}

func forgedChain(links ...*forged) tls.Certificate {
	chain := tls.Certificate{PrivateKey: links[0].key}
	for _, link := range links {
		chain.Certificate = append(chain.Certificate, link.cert.Raw)
	}
	return chain
}

// admits reports whether server completes a handshake, with a certificate, with a client that shows chain.
func admits(t *testing.T, server *tls.Config, version uint16, chain tls.Certificate) bool {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	go func() {
		conn, err := tls.Dial("tcp", l.Addr().String(), &tls.Config{
			InsecureSkipVerify: true, MinVersion: version, MaxVersion: version,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &chain, nil },
		})
		if err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	conn := tls.Server(must(l.Accept()), server)
	defer conn.Close()
	err := conn.Handshake()
	if state := conn.ConnectionState(); err != nil && state.HandshakeComplete {
		t.Errorf("the handshake is complete after %v", err)
	}
	return err == nil && len(conn.ConnectionState().PeerCertificates) > 0
}

// A port must admit just those chains that the built-in check of crypto/tls admits.
func TestPortsJudgeChainsAsTheBuiltInCheckDoes(t *testing.T) {
	authority := func(c *x509.Certificate) {
		c.IsCA, c.KeyUsage, c.ExtKeyUsage, c.Subject.OrganizationalUnit = true, x509.KeyUsageCertSign, nil, nil
	}
	expired := func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }
	usage := func(u ...x509.ExtKeyUsage) func(*x509.Certificate) {
		return func(c *x509.Certificate) { c.ExtKeyUsage = u }
	}
	root, flat := forge("root", nil, authority), forge("flat", nil, authority, func(c *x509.Certificate) { c.MaxPathLenZero = true })
	oldRoot, other, namesake := forge("old", nil, authority, expired), forge("other", nil, authority), forge("root", nil, authority)
	upper := forge("upper", root, authority)
	lower := forge("lower", upper, authority)
	good := forge("good", root)
	under := func(issuers ...*forged) tls.Certificate {
		return forgedChain(append([]*forged{forge("leaf", issuers[0])}, issuers...)...)
	}
	stolen := forgedChain(good)
	stolen.PrivateKey = other.key
	chains := map[string]struct {
		chain tls.Certificate
		want  bool
	}{
		"good":                                {forgedChain(good), true},
		"good, with the root":                 {forgedChain(good, root), true},
		"good, with a stranger":               {forgedChain(good, other), true},
		"no extended usage":                   {forgedChain(forge("leaf", root, usage())), true},
		"one intermediate":                    {under(upper), true},
		"two intermediates and the root":      {under(lower, upper, root), true},
		"two intermediates, the upper first":  {forgedChain(forge("leaf", lower), upper, lower), true},
		"a bundle of five":                    {under(lower, upper, root, flat), true},
		"none":                                {tls.Certificate{}, false},
		"another's, without its key":          {stolen, false},
		"expired":                             {forgedChain(forge("leaf", root, expired)), false},
		"not yet valid":                       {forgedChain(forge("leaf", root, func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Minute) })), false},
		"for servers only":                    {forgedChain(forge("leaf", root, usage(x509.ExtKeyUsageServerAuth))), false},
		"for signing code":                    {forgedChain(forge("leaf", root, usage(x509.ExtKeyUsageCodeSigning))), false},
		"no role":                             {forgedChain(forge("leaf", root, func(c *x509.Certificate) { c.Subject.OrganizationalUnit = nil })), false},
		"an unknown role":                     {forgedChain(forge("leaf", root, func(c *x509.Certificate) { c.Subject.OrganizationalUnit = []string{"root"} })), false},
		"an unknown critical extension":       {forgedChain(forge("leaf", root, func(c *x509.Certificate) { c.ExtraExtensions = []pkix.Extension{{Id: []int{1, 2, 3}, Critical: true}} })), false},
		"self-signed":                         {forgedChain(forge("leaf", nil)), false},
		"self-signed, before a good one":      {forgedChain(forge("leaf", nil), good), false},
		"self-signed, before the root":        {forgedChain(forge("root", nil), root), false},
		"another authority":                   {under(other), false},
		"an authority with the root's name":   {under(namesake, root), false},
		"an expired root":                     {under(oldRoot), false},
		"an expired intermediate":             {under(forge("middle", root, authority, expired)), false},
		"an intermediate for servers only":    {under(forge("middle", root, authority, usage(x509.ExtKeyUsageServerAuth))), false},
		"an intermediate that is not allowed": {under(forge("middle", flat, authority)), false},
		"a missing intermediate":              {under(lower), false},
		"a client as issuer":                  {under(good), false},
		"a client as issuer, and the root":    {under(good, root), false},
		"a client that may sign as issuer":    {under(forge("client", root, func(c *x509.Certificate) { c.KeyUsage |= x509.KeyUsageCertSign })), false},
		"a client without limits as issuer":   {under(forge("client", root, func(c *x509.Certificate) { c.BasicConstraintsValid, c.KeyUsage = false, 0 })), false},
		"an authority that a client has made": {under(forge("middle", good, authority), good), false},
		"an authority that may not sign":      {under(forge("middle", root, authority, func(c *x509.Certificate) { c.KeyUsage = x509.KeyUsageDigitalSignature })), false},
		"the root itself, which has no role":  {forgedChain(root), false},
	}

	own := forgedChain(forge("node", root))
	roots := x509.NewCertPool()
	for _, f := range []*forged{root, flat, oldRoot} {
		roots.AddCert(f.cert)
	}
	k := &Keyring{checked: time.Now().Add(time.Hour)}
	k.loaded.Store(&contents{cert: own, roots: roots})
	builtIn := &tls.Config{
		Certificates: []tls.Certificate{own}, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 {
				return errors.New("no certificate")
			}
			return checkRole(s.PeerCertificates[0], ReadOnly)
		},
	}
	for name, c := range chains {
		for port, server := range map[string]*tls.Config{"the built-in check": builtIn, "Serving": k.Serving(), "ServingGuests": k.ServingGuests()} {
			for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
				if got := admits(t, server, version, c.chain); got != c.want {
					t.Errorf("%s, %s, %s: admitted is %v", name, port, tls.VersionName(version), got)
				}
			}
		}
	}
}

// A watchedCurve counts the uses of a key.
type watchedCurve struct {
	elliptic.Curve
	uses *int
}

func (c watchedCurve) Params() *elliptic.CurveParams {
	*c.uses++
	return c.Curve.Params()
}

// Each check of a signature can take milliseconds, and a stranger can replay its certificates for nothing.
func TestNoSignatureIsCheckedWithAStrangersKey(t *testing.T) {
	authority := func(c *x509.Certificate) { c.IsCA, c.KeyUsage = true, x509.KeyUsageCertSign }
	c := &contents{roots: x509.NewCertPool()}
	c.roots.AddCert(forge("root", nil, authority).cert)
	issuer, uses := forge("issuer", nil, authority), 0
	chain := []*x509.Certificate{forge("stranger", issuer).cert, issuer.cert}
	issuer.cert.PublicKey.(*ecdsa.PublicKey).Curve = watchedCurve{elliptic.P256(), &uses}
	if err := c.verify(chain, x509.ExtKeyUsageClientAuth, ReadOnly); err == nil || uses > 0 {
		t.Errorf("got %v, after %d uses of the stranger's key", err, uses)
	}
}
