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
