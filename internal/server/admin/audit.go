package admin

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
)

// loggedBytes is how much of a command's JSON is logged. Any grant of printable prefixes fits.
const loggedBytes = 10 << 10

// audited logs each command that may change the cluster, with its credential and the status of its answer.
func audited(keys *certs.Keyring, audit func(credential, message string, args ...any), next http.Handler) http.Handler {
	if keys == nil || audit == nil { // Nobody has a credential.
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, credential := authenticate(keys, r)
		body, answer := &beginning{ReadCloser: r.Body}, &statusWriter{w, http.StatusOK}
		r.Body = body
		next.ServeHTTP(answer, r)
		audit(credential, "an operator's command", "command", strings.TrimPrefix(r.URL.Path, api.Prefix),
			"request", string(bytes.TrimSpace(body.kept)), "status", answer.status)
	})
}

// A beginning keeps the first loggedBytes that are read.
type beginning struct {
	io.ReadCloser
	kept []byte
}

func (b *beginning) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.kept = append(b.kept, p[:min(n, loggedBytes-len(b.kept))]...)
	return n, err
}

type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}
