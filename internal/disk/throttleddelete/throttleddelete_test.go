package throttleddelete

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRemoveSparesOtherLinks(t *testing.T) {
	const size = 3 * stepBytes
	first, second := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	if err := errors.Join(os.WriteFile(first, make([]byte, size), 0o600), os.Link(first, second), Remove(first)); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(second); err != nil || info.Size() != size {
		t.Fatalf("the other link has %v (%v)", info, err)
	}
	if err := Remove(second); err != nil {
		t.Fatal(err)
	}
	if err := Remove(second); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("removing it again: %v", err)
	}
}
