package bucket

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
)

func content(text string) Content {
	return Content{ReadSeeker: strings.NewReader(text), Size: int64(len(text)), SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(text)))}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func open(url string) Bucket { return must(must(Parse(url)).Open()) }

// conforms checks what Bucket promises, of a place that does not exist yet.
func conforms(t *testing.T, url string) {
	b, ctx := open(url), t.Context()
	lists := func(want map[string]int64) {
		t.Helper()
		if got, err := b.List(ctx); err != nil || !maps.Equal(got, want) {
			t.Fatalf("listed %v, %v; want %v", got, err, want)
		}
	}
	lists(nil)
	if _, err := b.Get(ctx, "a"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a missing file gave %v", err)
	}
	large := strings.Repeat("0123456789", syncBytes/4)
	err := errors.Join(b.Put(ctx, "a", content("old")), b.Put(ctx, "a", content(large)), b.Put(ctx, "b", content("b")),
		open(url+"/below").Put(ctx, "c", content("c")), open(url+"-beside").Put(ctx, "d", content("d")))
	if err != nil {
		t.Fatal(err)
	}
	lists(map[string]int64{"a": int64(len(large)), "b": 1})

	cut := content("cut short")
	cut.Size++
	if b.Put(ctx, "a", cut) == nil {
		t.Fatal("content that ended early was stored")
	}
	file := must(b.Get(ctx, "a"))
	defer file.Close()
	if string(must(io.ReadAll(file))) != large {
		t.Fatal("the content has changed")
	}
	if err := errors.Join(b.Remove(ctx, "a"), b.Remove(ctx, "a")); err != nil {
		t.Fatal(err)
	}
	lists(map[string]int64{"b": 1})
}

func TestDirectory(t *testing.T) { conforms(t, "file://"+t.TempDir()+"/new/backup") }

func TestDirectoryFollowsNoLinkOutOfItself(t *testing.T) {
	dir, secret := t.TempDir(), filepath.Join(t.TempDir(), "secret")
	if err := errors.Join(os.WriteFile(secret, nil, 0o600), os.Symlink(secret, filepath.Join(dir, "a"))); err != nil {
		t.Fatal(err)
	}
	if _, err := directory(dir).Get(t.Context(), "a"); err == nil {
		t.Fatal("read a file outside the directory")
	}
}

// useS3 starts a server. Its key is in the environment, so no other source of credentials is asked.
func useS3(t *testing.T) *s3test.Server {
	server := s3test.Start(t)
	for _, variable := range server.Env("tester") {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	s3Client = newS3Client // The shared one may be that of an earlier run.
	return server
}

func TestAConditionalPutToS3ReplacesNoFile(t *testing.T) {
	server := useS3(t)
	b := open("s3://" + s3test.Bucket)
	putOnce := func(name, text string) error {
		c := content(text)
		c.Once = true
		return b.Put(t.Context(), name, c)
	}
	for status, lacksConditions := range map[int]bool{http.StatusForbidden: false, http.StatusBadRequest: false, http.StatusNotFound: false, http.StatusNotImplemented: true} {
		old, fresh := fmt.Sprint("old", status), fmt.Sprint("new", status)
		server.Intercept(nil)
		must(0, putOnce(old, "first"))
		server.Intercept(func(r *http.Request, _ string) int {
			if r.Header.Get("If-None-Match") != "" {
				return status
			}
			return 0
		})
		replaced, created := putOnce(old, "the second"), putOnce(fresh, "first")
		sizes := must(b.List(t.Context()))
		if _, stored := sizes[fresh]; sizes[old] != 5 || replaced == nil || errors.Is(replaced, fs.ErrExist) != lacksConditions || stored != lacksConditions || (created == nil) != stored {
			t.Errorf("after status %d the file has %d bytes (%v), and a new one gave %v", status, sizes[old], replaced, created)
		}
	}
}

func TestS3(t *testing.T) {
	server := useS3(t)
	conforms(t, "s3://"+s3test.Bucket+"/new/backup")

	for status, temporary := range map[int]bool{http.StatusForbidden: false, http.StatusServiceUnavailable: true} {
		server.Intercept(func(*http.Request, string) int { return status })
		if err := open("s3://"+s3test.Bucket).Put(t.Context(), "a", content("a")); err == nil || errors.Is(err, ErrTemporary) != temporary {
			t.Errorf("status %d gave %v", status, err)
		}
	}

	for setting, demand := range map[string]string{"AES256": "AES256", "aws:kms": "aws:kms", "aws:kms:arn:aws:kms:key/1": "aws:kmsarn:aws:kms:key/1", "": "AES256", "yes": ""} {
		server.Intercept(func(r *http.Request, _ string) int {
			if r.Header.Get("X-Amz-Server-Side-Encryption")+r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") != demand {
				return http.StatusForbidden
			}
			return 0
		})
		t.Setenv(encryptionVariable, setting)
		b, err := must(Parse("s3://" + s3test.Bucket)).Open()
		if err == nil {
			err = b.Put(t.Context(), "a", content("a"))
		}
		if refused := setting == "" || setting == "yes"; (err != nil) != refused || (refused && !strings.Contains(err.Error(), encryptionVariable)) {
			t.Errorf("the setting %q gave %v", setting, err)
		}
	}
}

func TestURLs(t *testing.T) {
	for _, url := range []string{"", "/dir", "file://dir", "file:dir", "s3:///prefix", "https://host/x", "s3://key:secret@b/p", "s3://b/p?endpoint=elsewhere",
		"s3://key:a/secret@b/p", "s3://key:12/secret@b/p", "s3://key:/secret@b", "s3://key:secret%@b", "s3:/key:secret@b", "valkey://:secret#@host"} {
		if _, err := Parse(url); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", url, err)
		}
	}
	for _, c := range []struct {
		inner, outer string
		within       bool
	}{
		{"file:///mnt/b", "file:///mnt/b/", true},
		{"file:///mnt/b/x", "file:///mnt/b", true},
		{"file:///mnt/bx", "file:///mnt/b", false},
		{"file:///mnt/b/../etc", "file:///mnt/b", false},
		{"file:///mnt/b/%2e%2e/etc", "file:///mnt/b", false},
		{"s3://b/x", "s3://b", true},
		{"s3://other/x", "s3://b", false},
		{"s3://b/x", "file:///", false},
	} {
		if must(Parse(c.inner)).Within(must(Parse(c.outer))) != c.within {
			t.Errorf("%+v is false", c)
		}
	}
}

func TestABadEndpointIsNotShown(t *testing.T) {
	for _, endpoint := range []string{"key:secret@127.0.0.1", "http://key:a/secret@127.0.0.1", "http://key:secret@127.0.0.1/path", "http://secret#@127.0.0.1"} {
		t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
		if _, err := newS3Client(); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", endpoint, err)
		}
	}
}
