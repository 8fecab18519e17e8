package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"os"
)

// readFile drops the byte-order marks that editors put before a text, and that joining files moves
// into its middle. One would hide a PEM block, or change a name. The text need not be UTF-8 throughout.
func readFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return unmarked(data), err
}

func unmarked(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\uFEFF"), nil) }

// readPair is tls.LoadX509KeyPair through readFile.
func readPair(certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := readFile(certPath)
	key, keyErr := readFile(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
