package identity

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/disk/direct"
)

func TestABadSectorIsDamageAndAnOutageIsNot(t *testing.T) {
	dir, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	defer func() { readAll, probeDisk = os.ReadFile, direct.Probe }()

	readAll = func(string) ([]byte, error) { return nil, syscall.EIO }
	if _, err := Read(dir.Path()); !errors.Is(err, ErrDamaged) {
		t.Errorf("a bad sector gives %v", err)
	}
	probeDisk = func(string) error { return syscall.EIO }
	if _, err := Read(dir.Path()); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Errorf("an outage gives %v", err)
	}
	probeDisk = func(string) error { readAll = os.ReadFile; return nil }
	if _, err := Read(dir.Path()); err != nil {
		t.Errorf("an outage that ends before the probe gives %v", err)
	}
}
