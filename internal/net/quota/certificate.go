package quota

import (
	"crypto/tls"
	"sync"
	"time"
)

// verifyEvery is how often an open connection's certificate is judged, since the authorities can change at any time.
const verifyEvery = 3 * time.Second

// A CertificateWatch ends a connection once the other end's certificate is no longer valid. TLS judges that only in the handshake.
type CertificateWatch struct {
	state  tls.ConnectionState
	verify func(tls.ConnectionState) error
	end    func()

	mu      sync.Mutex
	timer   *time.Timer
	stopped bool
}

// WatchCertificate calls end when the certificate in s expires, or when verify, which may be nil, no longer
// passes it. The caller must Stop the watch. It returns nil if s has no certificate.
func WatchCertificate(s tls.ConnectionState, verify func(tls.ConnectionState) error, end func()) *CertificateWatch {
	if len(s.PeerCertificates) == 0 {
		return nil
	}
	w := &CertificateWatch{state: s, verify: verify, end: end}
	w.schedule(time.Now())
	return w
}

// schedule also has the certificate judged whenever an issuer's expires: the chain may not depend on that one.
func (w *CertificateWatch) schedule(judged time.Time) {
	wait := min(verifyEvery, w.state.PeerCertificates[0].NotAfter.Sub(judged))
	for _, issuer := range w.state.PeerCertificates[1:] {
		if !issuer.NotAfter.Before(judged) {
			wait = min(wait, issuer.NotAfter.Sub(judged)+time.Millisecond) // It is valid up to and including NotAfter.
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopped {
		w.timer = time.AfterFunc(wait, w.judge)
	}
}

func (w *CertificateWatch) judge() {
	now, own := time.Now(), w.state.PeerCertificates[0]
	early := now.Before(own.NotBefore) // The clock has been set back, which is no fault of the other end's.
	if !now.Before(own.NotAfter) || !early && w.verify != nil && w.verify(w.state) != nil {
		w.end()
		return
	}
	w.schedule(now)
}

// Stop does nothing to a nil watch.
func (w *CertificateWatch) Stop() {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
	w.timer.Stop()
}
