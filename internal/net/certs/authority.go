package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	caKeyFile = "ca.key"

	// Lifetime is how long a holder's certificate lasts, unless told otherwise.
	Lifetime   = 365 * 24 * time.Hour
	caLifetime = 10 * Lifetime

	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = time.Hour
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,62}$`)

// An Authority is a directory with a cluster's signing key, and a directory
// inside for each holder. Only those are copied to other machines.
type Authority struct {
	dir    string
	signer tls.Certificate
}

// NewAuthority makes an authority in dir. It fails with fs.ErrExist rather than
// replace one, which would disown every certificate that it has signed.
func NewAuthority(dir string) (*Authority, error) {
	for _, name := range []string{caKeyFile, caFile} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, name), fs.ErrExist)
		}
	}
	template := &x509.Certificate{
		// Libraries find an issuer by its name, so two must not share one.
		Subject:  pkix.Name{CommonName: "Drover CA " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, MaxPathLenZero: true,
	}
	cert, key, err := sign(template, caLifetime, nil)
	if err == nil {
		err = writeFiles(dir, map[string][]byte{caFile: cert, caKeyFile: key})
	}
	if err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// OpenAuthority opens what NewAuthority made.
func OpenAuthority(dir string) (*Authority, error) {
	signer, err := readPair(filepath.Join(dir, caFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, err
	}
	return &Authority{dir: dir, signer: signer}, nil
}

// lock keeps other processes from changing the directory until the file is closed.
// Each change copies the list of passwords, and would otherwise undo another's.
func (a *Authority) lock() (*os.File, error) {
	// The key is never replaced, and only its owner can open it. NFS locks only a file that is open for writing.
	path := filepath.Join(a.dir, caKeyFile)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("cannot lock %s: %w", path, err)
	}
	return file, nil
}

// Issue makes or renews a holder's directory, and returns its path. Hosts are the
// names and addresses by which Redis clients and browsers will reach a node.
// Nodes and clients share their names, so it refuses to turn one into the other.
func (a *Authority) Issue(name string, role Role, hosts []string, lifetime time.Duration) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	lock, err := a.lock()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	dir := filepath.Join(a.dir, name)
	if old := a.certificateOf(name); old != nil && (RoleOf(old) == Node) != (role == Node) {
		return "", fmt.Errorf("%q already has a certificate with the role %s; choose another name, or remove %s first", name, RoleOf(old), dir)
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	shared := []string{caFile, revokedFile}
	if role == Node {
		shared = append(shared, passwordsFile)
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		for _, host := range slices.Concat(hosts, []string{"localhost", "127.0.0.1", "::1"}) {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else if _, _, err := net.SplitHostPort(host); err == nil {
				return "", fmt.Errorf("%q has a port; give only the host", host)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	cert, key, err := sign(template, lifetime, &a.signer)
	if err != nil {
		return "", err
	}
	files := map[string][]byte{certFile: cert, keyFile: key}
	for _, file := range shared {
		files[file], err = a.readOptional(file)
		if err != nil {
			return "", err
		}
	}
	if files[revokedFile] == nil {
		delete(files, revokedFile)
	}
	return dir, a.replace(name, files)
}

// replace writes a holder's files, and records its certificates before and after.
func (a *Authority) replace(name string, files map[string][]byte) error {
	_, err := a.noteIssued(name)
	if err == nil {
		err = writeFiles(filepath.Join(a.dir, name), files)
	}
	if err == nil {
		_, err = a.noteIssued(name)
	}
	return err
}

// SetPassword gives name a new password, or with the zero Role takes it away.
// It updates the directory of every node.
func (a *Authority) SetPassword(name string, role Role) (password string, err error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	lock, err := a.lock()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	old, err := a.readOptional(passwordsFile)
	if err != nil {
		return "", err
	}
	accounts, err := parseAccounts(old)
	if err != nil {
		return "", err
	}
	if i := slices.IndexFunc(accounts, func(a account) bool { return a.name == name }); i >= 0 {
		accounts = slices.Delete(accounts, i, i+1)
	} else if role == "" {
		return "", fmt.Errorf("%q has no password", name)
	}
	if role != "" {
		password = rand.Text()
		accounts = append(accounts, account{name, role, digestOf(password)})
	}
	var text []byte
	for _, account := range accounts {
		text = append(text, account.String()...)
	}
	return password, a.share(passwordsFile, text, Node)
}

// share writes a file into the authority's directory, and that of every certificate whose role includes least.
func (a *Authority) share(name string, text []byte, least Role) error {
	holders, err := a.Holders()
	if err != nil {
		return err
	}
	files := map[string][]byte{name: text}
	err = writeFiles(a.dir, files)
	for _, h := range holders {
		if !h.Expires.IsZero() && h.Role.Includes(least) {
			err = errors.Join(err, writeFiles(filepath.Join(a.dir, h.Name), files))
		}
	}
	return err
}

// A Holder is someone with a certificate or a password.
type Holder struct {
	Name    string
	Role    Role
	Expires time.Time // Zero for a password.
	Revoked bool
}

// Holders lists the certificates that are still in the authority's directory,
// and then the passwords.
func (a *Authority) Holders() (holders []Holder, err error) {
	entries, err := os.ReadDir(a.dir)
	if err != nil {
		return nil, err
	}
	revoked, err := new(revocations).with(a.dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if cert := a.certificateOf(entry.Name()); cert != nil {
			holders = append(holders, Holder{entry.Name(), RoleOf(cert), cert.NotAfter, revoked.check([]*x509.Certificate{cert}) != nil})
		}
	}
	text, err := a.readOptional(passwordsFile)
	if err != nil {
		return nil, err
	}
	accounts, err := parseAccounts(text)
	for _, account := range accounts {
		holders = append(holders, Holder{Name: account.name, Role: account.role})
	}
	return holders, err
}

func (a *Authority) readOptional(name string) ([]byte, error) {
	text, err := readFile(filepath.Join(a.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// CheckName refuses a name that no certificate or password can have.
func CheckName(name string) error {
	if !validName.MatchString(name) || slices.Contains([]string{caFile, caKeyFile, passwordsFile, revokedFile}, name) {
		return fmt.Errorf("%q cannot be a name; use letters, digits and . _ @ -", name)
	}
	return nil
}

// sign returns a new key and its certificate, as PEM. With no signer, the key
// signs for itself.
func sign(template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	template.BasicConstraintsValid = true
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

// writeFiles replaces each file at a stroke, since a node may be reading it.
func writeFiles(dir string, files map[string][]byte) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, text := range files {
		path, mode := filepath.Join(dir, name), fs.FileMode(0o600)
		if name == caFile || name == certFile || name == revokedFile {
			mode = 0o644
		}
		if err := os.WriteFile(path+".new", text, mode); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
	}
	return nil
}
