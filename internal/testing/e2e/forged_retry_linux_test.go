package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"
)

// A client knows the keys of its own connection, and the Redis port repeats the name of an unknown command.
// So it can choose what the node's records look like, and make one look like a request for a second ClientHello.
func TestAClientCannotKeepTheTurnsForHandshakes(t *testing.T) {
	needsCores(t, 2)
	s := besiege(t, 512, 4096, 16)
	password := strings.TrimSpace(s.run("certs", "password", "reader", "--role", "read-only", "--ca", s.AuthorityDir()))
	time.Sleep(2 * time.Second)      // The node rereads its passwords.
	for range 4 + runtime.NumCPU() { // That is more than the node has turns.
		elicitForgedRetry(t, s.Node(0).RESP, password)
	}
	for _, p := range s.probes(t, s.Node(0), s.Node(1)) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if err := p.try(ctx); err != nil {
			t.Errorf("%s: %v", p.name, err)
		}
		cancel()
	}
}

// elicitForgedRetry logs in after such a record, and leaves the connection open.
func elicitForgedRetry(t *testing.T, addr, password string) {
	var keyLog bytes.Buffer
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", addr, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keyLog})
	if err != nil {
		t.Fatalf("a handshake: %v", err)
	}
	t.Cleanup(func() { conn.Close() })
	if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("the machine prefers another cipher")
	}
	_, line, _ := strings.Cut(keyLog.String(), "SERVER_TRAFFIC_SECRET_0")
	secret, err := hex.DecodeString(strings.Fields(line)[1])
	check(t, err)
	derive := func(label string, size int) []byte { // RFC 8446, 7.3.
		b, err := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(size), byte(6 + len(label))})+"tls13 "+label+"\x00", size)
		check(t, err)
		return b
	}
	block, err := aes.NewCipher(derive("key", 16))
	check(t, err)
	sealer, err := cipher.NewGCM(block)
	check(t, err)

	check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	replies := bufio.NewReader(conn)
	ask := func(commands string, count int) {
		_, err := conn.Write([]byte(commands))
		check(t, err)
		for range count {
			_, err := replies.ReadString('\n')
			check(t, err)
		}
	}
	retry := sha256.Sum256([]byte("HelloRetryRequest"))
	for record := uint64(1); ; record++ { // The second that the node will write from here on.
		nonce := derive("iv", 12)
		subtle.XORBytes(nonce[4:], nonce[4:], binary.BigEndian.AppendUint64(nil, record))
		text := sealer.Seal(nil, nonce, append(make([]byte, 6), retry[:]...), nil)[:6+len(retry)]
		if bytes.ContainsAny(text, "\r\nABCDEFGHIJKLMNOPQRSTUVWXYZ") {
			ask("x\r\n", 1) // The node would change those.
			continue
		}
		// The replies fill one record, and the next begins with text.
		const filler, before = "-ERR unknown command 'x'\r\n", "-ERR unknown command '"
		name := strings.Repeat("x", 16<<10-629*len(filler)-len(before)) + string(text)
		ask(strings.Repeat("x\r\n", 629)+fmt.Sprintf("*1\r\n$%d\r\n%s\r\n", len(name), name), 630)
		ask("AUTH "+password+"\r\n", 1)
		return
	}
}
