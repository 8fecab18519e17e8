// Package s3test runs an S3-compatible server on loopback, for tests. It keeps objects in memory.
package s3test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Bucket is the one bucket that a Server has.
const Bucket = "backups"

// A Server speaks S3 over HTTP. It wants some access key, but checks no signature.
type Server struct {
	url  string
	hook atomic.Pointer[Hook]
}

// A Hook sees each request first, along with its access key, and may block. It returns
// an HTTP status with which to fail the request, or zero.
type Hook func(r *http.Request, accessKey string) (status int)

// Start returns a Server that stops when the test ends.
func Start(t testing.TB) *Server {
	backend := s3mem.New()
	if err := backend.CreateBucket(Bucket); err != nil {
		t.Fatal(err)
	}
	s, next := new(Server), gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, code := s.vet(r); status != 0 {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>refused by the test</Message></Error>", code)
			return
		}
		next.ServeHTTP(w, r)
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	s.url = server.URL
	return s
}

// vet does the checks that S3 does and the library leaves out, and runs the hook.
func (s *Server) vet(r *http.Request) (status int, code string) {
	_, credential, signed := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	if !signed {
		return http.StatusForbidden, "AccessDenied"
	}
	if r.Method == http.MethodPut {
		body, _ := io.ReadAll(r.Body) // A body that is cut short has the wrong sum.
		if sum := sha256.Sum256(body); hex.EncodeToString(sum[:]) != r.Header.Get("X-Amz-Content-Sha256") {
			return http.StatusBadRequest, "XAmzContentSHA256Mismatch"
		}
		if r.Header.Get("Content-MD5") == "" { // As with Object Lock. The library checks its value.
			return http.StatusBadRequest, "InvalidRequest"
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	if hook := s.hook.Load(); hook != nil && *hook != nil {
		accessKey, _, _ := strings.Cut(credential, "/")
		return (*hook)(r, accessKey), "Injected"
	}
	return 0, ""
}

// Intercept replaces the hook. Nil removes it.
func (s *Server) Intercept(hook Hook) { s.hook.Store(&hook) }

// Env returns the variables, as NAME=value, with which a process uses the server.
func (s *Server) Env(accessKey string) []string {
	return []string{"AWS_ENDPOINT_URL_S3=" + s.url, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=secret"}
}
