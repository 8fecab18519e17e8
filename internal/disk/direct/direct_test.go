package direct_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/disk/direct"
)

func TestReadAtAgreesWithAnOrdinaryRead(t *testing.T) {
	for _, size := range []int{0, 100, 8192, 100_000} {
		path, content := filepath.Join(t.TempDir(), "file"), make([]byte, size)
		rand.Read(content)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, offset := range []int64{0, 32, 4096, 8191, 99_000, 200_000} {
			for _, length := range []int{1, 68, 4096, 70_000} {
				got, want := make([]byte, length), make([]byte, length)
				n, err := direct.ReadAt(path, got, offset)
				wantN, wantErr := bytes.NewReader(content).ReadAt(want, offset)
				if n != wantN || err != wantErr || !bytes.Equal(got, want) {
					t.Errorf("%d bytes at %d of %d: got %d, %v, and not %d, %v", length, offset, size, n, err, wantN, wantErr)
				}
			}
		}
	}
}

func TestAProbeLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	err := direct.Probe(dir)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("%v, and left %v", err, left)
	}
}

// The kernel refuses a direct write from memory, or to a place, that is not aligned.
func TestWriteAgreesWithAnOrdinaryWrite(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 1<<20)
	rand.Read(content)
	f, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	rest := content
	for _, length := range []int{64 << 10, 1, 8192, 4095, 4096, 0, 100} {
		if n, err := direct.Write(f, f.Fd(), rest[:length]); n != length || err != nil {
			t.Fatalf("%d of %d bytes: %v", n, length, err)
		}
		rest = rest[length:]
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, content[:len(content)-len(rest)]) {
		t.Errorf("the file differs: %v", err)
	}
}
