package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// The layout of a data directory. All that a store has promised lies under
// storeDir, so that one rename sets it aside.
const (
	lockFile      = "LOCK"
	identityFile  = "identity.json"
	sightingsFile = "sightings.json"
	storeDir      = "store"
	asidePrefix   = "set-aside-"
	trashDir      = "trash"
)

// A Dir is a locked data directory. It is safe for concurrent use.
type Dir struct {
	path string
	lock *os.File

	mu sync.Mutex
	id Identity // As on disk.

	forkMu sync.Mutex // Held while the file is read or written.
	fork   atomic.Pointer[Fork]
}

// Read returns the identity in a directory, which may be in use.
func Read(path string) (Identity, error) {
	var id Identity
	err := readFile(filepath.Join(path, identityFile), &id)
	return id, err
}

// Open locks a data directory, which it creates if need be. One whose identity
// is missing or damaged is a new one. It fails, and changes nothing, if this binary
// is too old for the directory.
func Open(path string) (*Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("cannot create the data directory: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(path, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("cannot use the data directory: %w", err)
	}
	d := &Dir{path: path, lock: lock}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("the data directory %s is in use by another node; stop that one, or give another --dir", path)
	} else if err == nil {
		err = d.load()
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	d.LoadFork()
	return d, nil
}

func (d *Dir) load() (err error) {
	d.id, err = Read(d.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		if err = d.Update(func(id *Identity) { *id = Identity{Token: rand.Uint64() | 1} }); err == nil {
			err = syncDir(filepath.Dir(filepath.Clean(d.path)))
		}
	}
	if tooOld := d.id.OldestBinary.Admit(version.Binary); tooOld != nil {
		return fmt.Errorf("cannot use the data directory %s: %w", d.path, tooOld)
	}
	return err
}

// Close unlocks the directory.
func (d *Dir) Close() error { return d.lock.Close() }

// Path returns the directory's path.
func (d *Dir) Path() string { return d.path }

// Identity returns the current identity.
func (d *Dir) Identity() Identity {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.id
}

// Update changes the identity durably, or not at all.
func (d *Dir) Update(change func(*Identity)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	id := d.id
	change(&id)
	if err := d.id.mayBecome(id); err != nil {
		return err
	}
	if len(d.id.History) == 0 && len(id.History) > 0 {
		if err := d.label(id); err != nil {
			return err
		}
	}
	if err := writeFile(filepath.Join(d.path, identityFile), id); err != nil {
		return err
	}
	d.id = id
	return nil
}

// PartPath returns where one part of the store, such as its log, is kept.
func (d *Dir) PartPath(name string) string { return filepath.Join(d.path, storeDir, name) }

// Part is PartPath for a part that the store cannot do without. Before the first
// boot it creates the directory. After that an empty one is damage: opened as
// new, it would be a voter that has forgotten everything.
func (d *Dir) Part(name string) (string, error) {
	path := d.PartPath(name)
	if len(d.Identity().History) == 0 {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return "", err
		}
		return path, errors.Join(syncDir(filepath.Dir(path)), syncDir(d.path))
	}
	files, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(files) == 0) {
		return "", fmt.Errorf("%w: %s is missing or empty", ErrDamaged, path)
	}
	return path, err
}

// LoadSightings returns what was last saved. Sightings outlast a retirement,
// since they are about other stores, but not a change of cluster.
func (d *Dir) LoadSightings() (Sightings, error) { return d.loadSightings(d.Identity().Cluster) }

// Sighted returns the stores of a cluster that this directory has seen, even if it has since lost its identity.
func (d *Dir) Sighted(cluster wire.ClusterID) ([]ranges.NodeID, error) {
	seen, err := d.loadSightings(cluster)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return slices.Sorted(maps.Keys(seen)), err
}

func (d *Dir) loadSightings(cluster wire.ClusterID) (Sightings, error) {
	var saved savedSightings
	err := readFile(filepath.Join(d.path, sightingsFile), &saved)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && saved.Cluster != cluster) {
		return nil, nil
	}
	return saved.Seen, err
}

// SaveSightings makes seen durable. Calls must not overlap.
func (d *Dir) SaveSightings(seen Sightings) error {
	return writeFile(filepath.Join(d.path, sightingsFile), savedSightings{d.Identity().Cluster, seen})
}

type savedSightings struct {
	Cluster wire.ClusterID `json:"cluster"`
	Seen    Sightings      `json:"seen"`
}
