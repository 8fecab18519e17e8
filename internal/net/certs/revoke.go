package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	revokedFile = "ca.crl"  // Optional: X.509 revocation lists, as PEM, or one as DER.
	issuedFile  = ".issued" // Only the authority's: a line with the holder and serial number of each certificate.
)

// revocations is a set of certificates. It is never changed once it is in use. Nil is empty.
type revocations map[serial]bool

type serial struct{ issuer, number string }

func (r *revocations) check(chain []*x509.Certificate) error {
	for _, cert := range chain {
		if r != nil && len(*r) > 0 && (*r)[serial{string(cert.RawIssuer), cert.SerialNumber.String()}] {
			return fmt.Errorf("the certificate of %q has been revoked", cert.Subject.CommonName)
		}
	}
	return nil
}

// with returns r and what the lists in dir add. So a list that is cut short, or is an older one, lets nobody back in.
func (r *revocations) with(dir string) (revocations, error) {
	lists, err := readLists(dir)
	all := revocations{}
	if r != nil {
		maps.Copy(all, *r)
	}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			all[serial{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	return all, err
}

// readLists checks neither signatures nor dates. Whoever can write the file can also replace the authority beside it, and an old list is still true.
func readLists(dir string) (lists []*x509.RevocationList, err error) {
	path := filepath.Join(dir, revokedFile)
	text, err := os.ReadFile(path) // It may be binary.
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if list, err := x509.ParseRevocationList(text); err == nil {
		return append(lists, list), nil
	}
	text = unmarked(text)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if list, err := x509.ParseRevocationList(block.Bytes); err == nil {
			lists = append(lists, list)
		}
	}
	if len(lists) < max(1, len(pemBegins.FindAll(text, -1))) {
		return lists, fmt.Errorf("%s is broken or unfinished; copy it again", path)
	}
	return lists, nil
}

// Revoke revokes every certificate that name has had, and any others that it is given the serial numbers of.
// It updates the directory of every holder, and returns how many had not been revoked before.
func (a *Authority) Revoke(name string, others ...*big.Int) (count int, err error) {
	if err := CheckName(name); err != nil {
		return 0, err
	}
	lock, err := a.lock()
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	numbers, err := a.noteIssued(name)
	numbers = append(numbers, others...)
	if err == nil && len(numbers) == 0 {
		err = fmt.Errorf("%q has had no certificate; `drover certs` lists the holders", name)
	}
	lists, listErr := readLists(a.dir)
	if err := errors.Join(err, listErr); err != nil {
		return 0, err
	}
	var entries []x509.RevocationListEntry
	for _, list := range lists {
		entries = append(entries, list.RevokedCertificateEntries...)
	}
	for _, n := range numbers {
		if !slices.ContainsFunc(entries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(n) == 0 }) {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: n, RevocationTime: time.Now()})
			count++
		}
	}
	return count, a.publish(entries)
}

func (a *Authority) publish(entries []x509.RevocationListEntry) error {
	issuer := *a.signer.Leaf
	issuer.KeyUsage |= x509.KeyUsageCRLSign // An authority of 0.2.0 lacks it.
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(int64(len(entries))), ThisUpdate: time.Now(), NextUpdate: issuer.NotAfter, RevokedCertificateEntries: entries,
	}, &issuer, a.signer.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	return a.share(revokedFile, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}), Limited)
}

// noteIssued records the certificate in name's directory, which a renewal replaces. It returns the numbers of all that name has had.
func (a *Authority) noteIssued(name string) (numbers []*big.Int, err error) {
	text, err := a.readOptional(issuedFile)
	if err != nil {
		return nil, err
	}
	if cert := a.certificateOf(name); cert != nil {
		if line := fmt.Sprintf("%s %x\n", name, cert.SerialNumber); !strings.Contains(string(text), line) {
			text = append(text, line...)
			err = writeFiles(a.dir, map[string][]byte{issuedFile: text})
		}
	}
	for line := range strings.Lines(string(text)) {
		digits, own := strings.CutPrefix(strings.TrimSpace(line), name+" ")
		if n, ok := new(big.Int).SetString(digits, 16); own && ok {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

// certificateOf returns the one in name's directory, or nil.
func (a *Authority) certificateOf(name string) *x509.Certificate {
	pair, _ := readPair(filepath.Join(a.dir, name, certFile), filepath.Join(a.dir, name, keyFile))
	return pair.Leaf
}
