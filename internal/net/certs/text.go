package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"os"
	"unicode/utf8"
)

// readFile drops the byte-order marks that editors put before a text, and that joining files moves
// into its middle. One would hide a PEM block, or change a name. Binary files stay as they are.
func readFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil || !utf8.Valid(data) {
		return data, err
	}
	return bytes.ReplaceAll(data, []byte("\uFEFF"), nil), nil
}

// readPair is tls.LoadX509KeyPair through readFile.
func readPair(certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := readFile(certPath)
	key, keyErr := readFile(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
