package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/disk/throttleddelete"
)

// ErrNoLabel is wrapped, with ErrDamaged, if a store that was set aside has no copy of its identity.
var ErrNoLabel = errors.New("is missing")

// A SetAsideStore is the files of a store that this directory held before.
type SetAsideStore struct {
	Path string
	Time time.Time // When it was set aside.
	// Identity is the store's own, as of its retirement. If the directory's identity file
	// was lost, it is as of the store's first boot, and failing that it is zero.
	Identity Identity
	Err      error // Why Identity is zero: ErrDamaged, or a failure that may pass.
}

// Retire gives up the store's identity for good; SetAside then moves its files, which
// take the identity with them. If the store lives on in another copy, the cluster is not
// told that it is gone.
func (d *Dir) Retire(reason string, livesOn bool) error {
	last := d.Identity()
	last.RetiredFor = reason
	if err := d.label(last); err != nil {
		return err
	}
	return d.Update(func(id *Identity) {
		next := Identity{Cluster: id.Cluster, Token: rand.Uint64() | 1, Retired: id.Node, ClusterVersion: id.ClusterVersion, OldestBinary: id.OldestBinary}
		if livesOn {
			next.Retired = 0
		}
		*id = next
	})
}

// label puts a copy of id among the store's files, if there are any. A running store never
// reads it: it says whose the files were once they have been set aside.
func (d *Dir) label(id Identity) error {
	if err := writeFile(filepath.Join(d.path, storeDir, identityFile), id); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SetAside moves away a store's files that the identity does not vouch for:
// those of a retired store, or of a first boot that did not finish. It deletes
// nothing, and returns where they went, if there were any.
func (d *Dir) SetAside() (string, error) {
	store := filepath.Join(d.path, storeDir)
	if _, err := os.Stat(store); len(d.Identity().History) > 0 || errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for i := 1; ; i++ {
		aside := filepath.Join(d.path, fmt.Sprint(asidePrefix, i))
		if _, err := os.Lstat(aside); err == nil {
			continue
		}
		_ = os.Chtimes(store, time.Time{}, time.Now()) // It only dates a line in the status.
		if err := os.Rename(store, aside); err != nil {
			return "", err
		}
		return aside, syncDir(d.path)
	}
}

// SetAsideStores lists what SetAside has moved away, and no one has deleted.
func (d *Dir) SetAsideStores() (stores []SetAsideStore, err error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), asidePrefix) {
			s := SetAsideStore{Path: filepath.Join(d.path, entry.Name())}
			s.Identity, s.Err = Read(s.Path)
			if errors.Is(s.Err, fs.ErrNotExist) {
				s.Err = fmt.Errorf("%w: %s %w", ErrDamaged, filepath.Join(s.Path, identityFile), ErrNoLabel)
			}
			if info, err := entry.Info(); err == nil {
				s.Time = info.ModTime()
			}
			stores = append(stores, s)
		}
	}
	return stores, err
}

// Discard moves a directory to the trash in one step, so that a crash cannot leave a part
// of it that looks like the whole.
func (d *Dir) Discard(path string) error {
	trash := filepath.Join(d.path, trashDir)
	if err := os.MkdirAll(trash, 0o700); err != nil {
		return err
	}
	if err := os.Rename(path, filepath.Join(trash, fmt.Sprintf("%x", rand.Uint64()))); err != nil {
		return err
	}
	return errors.Join(syncDir(trash), syncDir(filepath.Dir(path)), syncDir(d.path))
}

// EmptyTrash deletes what was discarded, slowly enough not to stall the disk.
func (d *Dir) EmptyTrash(ctx context.Context) error {
	trash := filepath.Join(d.path, trashDir)
	err := filepath.WalkDir(trash, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = errors.Join(ctx.Err(), throttleddelete.Remove(path))
		}
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(trash)
}

// TreeBytes returns the size of the files under the paths, leaving out what cannot be read.
func TreeBytes(paths ...string) (bytes int64) {
	for _, path := range paths {
		_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				bytes += info.Size()
			}
			return nil
		})
	}
	return bytes
}
