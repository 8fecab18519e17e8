package e2e

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

// TLS takes a handshake message of up to 256 KiB at any time, also from a connection that has authenticated,
// and keeps it until it is whole.
//
//gate:disk
func TestUnfinishedTLSMessagesStayWithinMemory(t *testing.T) {
	needsCores(t, 4)
	s := besiege(t, 512, 8192, 150<<10)
	s.checkNodes(t)
	node := s.leaderOf("row")
	unfinished := append([]byte{11, 4, 0, 0}, make([]byte, 256<<10-1)...) // A Certificate, all but its last byte.
	for range 1000 {
		var secrets bytes.Buffer
		cfg := s.as(t, "read-only")
		cfg.MinVersion, cfg.KeyLogWriter = tls.VersionTLS13, &secrets
		conn, err := tls.Dial("tcp", node.RESP, cfg)
		check(t, err)
		defer conn.NetConn().Close()
		if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skip("this machine prefers another cipher")
		}
		_, err = conn.Write([]byte("PING\r\n"))
		check(t, err)
		_, err = io.ReadFull(conn, make([]byte, len("+PONG\r\n")))
		check(t, err)
		_, _ = conn.NetConn().Write(sealAsHandshake(t, secrets.String(), 1, unfinished)) // The node is welcome to hang up.
	}
	time.Sleep(5 * time.Second)
	s.checkNodes(t)
}

// sealAsHandshake returns message in TLS 1.3 records of the type handshake, to follow so many records of a client's.
func sealAsHandshake(t *testing.T, keyLog string, sent byte, message []byte) (records []byte) {
	_, line, _ := strings.Cut(keyLog, "CLIENT_TRAFFIC_SECRET_0 ")
	var random, secret []byte
	_, err := fmt.Sscanf(line, "%x %x", &random, &secret)
	check(t, err)
	derive := func(label string, size int) []byte {
		key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(6 + len(label))})+"tls13 "+label+"\x00", size)
		check(t, err)
		return key
	}
	block, err := aes.NewCipher(derive("key", 16))
	check(t, err)
	gcm, err := cipher.NewGCM(block)
	check(t, err)
	for piece := range slices.Chunk(message, 16<<10) {
		nonce, size := derive("iv", 12), len(piece)+1+gcm.Overhead()
		nonce[11] ^= sent
		sent++
		header := []byte{23, 3, 3, byte(size >> 8), byte(size)}
		records = gcm.Seal(append(records, header...), nonce, append(slices.Clone(piece), 22), header)
	}
	return records
}
