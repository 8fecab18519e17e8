package resp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// A TLS client closes by sending a record, and may wait for the answer before it closes its socket. From outside that looks like
// any other record. So whoever asks whether the client has closed, while the reader is at something else, has TLS read ahead.
// See journal/bugs/tls-close-goes-unseen.md.

// A readAhead is a watched socket with TLS above it. Its Read is for the reader alone.
type readAhead struct {
	watched
	touch func() // See quota.Account.Touch.

	mu      sync.Mutex
	changed sync.Cond
	secure  *tls.Conn    // Nil until the handshake has ended, and once the reader has.
	ahead   bytes.Buffer // No more than fullSocketBytes.
	taken   uint64       // As of the end of the latest read, since the socket's own count is only for whoever reads.
	used    uint64       // TLS has asked the socket for more after so many bytes.
	reading bool         // Someone is within secure.Read.
	wanted  bool         // The reader is back, and goes on by itself.
	err     error        // What follows ahead. It is never a timeout.
}

func newReadAhead(tcp watched, touch func()) *readAhead {
	r := &readAhead{watched: tcp, touch: touch}
	r.changed.L = &r.mu
	return r
}

// A securedConn is read through its readAhead.
type securedConn struct {
	*tls.Conn
	in *readAhead
}

func (c securedConn) Read(b []byte) (int, error) { return c.in.read(b) }

// begin follows the handshake.
func (r *readAhead) begin(secure *tls.Conn) securedConn {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.secure = secure
	return securedConn{secure, r}
}

// end leaves the socket to others, with a deadline that has passed. It keeps no buffer, since a pipeline can outlast its connection by seconds.
func (r *readAhead) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.secure.SetReadDeadline(time.Now())
	for r.secure, r.wanted = nil, true; r.reading; {
		r.changed.Wait()
	}
	r.ahead = bytes.Buffer{}
}

func (r *readAhead) Taken() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taken
}

// Input counts what has been read ahead as unread.
func (r *readAhead) Input() (arrived, unread uint64) {
	arrived, unread = r.watched.Input()
	r.mu.Lock()
	defer r.mu.Unlock()
	return arrived, unread + uint64(r.ahead.Len())
}

// PeerClosed does not wait for what it has begun to read. Whoever asks only once calls catchUp first.
func (r *readAhead) PeerClosed() bool {
	r.mu.Lock()
	ended := r.err != nil
	if !ended && !r.reading && r.secure != nil && r.ahead.Len() < fullSocketBytes {
		r.reading, r.wanted = true, false
		go r.fill()
	}
	r.mu.Unlock()
	return ended || r.watched.PeerClosed()
}

// catchUp waits until all that has arrived has been read ahead, or as much as may be. It is for the reader, and does not wait for the client.
func (r *readAhead) catchUp() {
	arrived, _ := r.watched.Input()
	r.PeerClosed()
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.reading && r.used < arrived {
		r.changed.Wait()
	}
}

// beneath is the socket as TLS reads it.
type beneath struct {
	net.Conn
	in *readAhead
}

func (c beneath) Read(b []byte) (int, error) {
	c.in.mu.Lock()
	c.in.used = c.in.watched.Taken()
	c.in.changed.Broadcast()
	c.in.mu.Unlock()
	return c.Conn.Read(b)
}

func (r *readAhead) fill() {
	var piece [512]byte
	r.mu.Lock()
	defer r.mu.Unlock()
	for err := error(nil); err == nil && !r.wanted && r.ahead.Len() < fullSocketBytes; {
		var n int
		n, err = r.readSecure(piece[:min(len(piece), fullSocketBytes-r.ahead.Len())]) // One byte more would double the buffer.
		r.touch()
		r.ahead.Write(piece[:n])
	}
	r.reading = false
	r.changed.Broadcast()
}

func (r *readAhead) read(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.wanted = true; r.reading && r.ahead.Len() == 0; r.wanted = true {
		r.changed.Wait()
	}
	if r.ahead.Len() > 0 {
		n, _ := r.ahead.Read(b)
		if r.ahead.Len() == 0 {
			r.ahead = bytes.Buffer{}
		}
		return n, nil
	} else if r.err != nil {
		return 0, r.err
	}
	r.reading = true
	defer func() { r.reading = false }()
	return r.readSecure(b)
}

// readSecure lets go of the lock meanwhile.
func (r *readAhead) readSecure(b []byte) (int, error) {
	secure := r.secure
	r.mu.Unlock()
	n, err := secure.Read(b)
	r.mu.Lock()
	r.taken = r.watched.Taken()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		r.err = err
	}
	return n, err
}
