package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// newSuffix ends the name of a token that is being made.
const newSuffix = ".new"

// A token's file has two words that change, Synced and Begun, and then a tokenRecord.
const liveBytes = 16

type tokenRecord struct {
	StartToken
	tokenOwner
	Session string `json:"session,omitempty"` // See memorySession.
}

// A tokenOwner is a store at a path. A copy elsewhere has no token, and is in doubt.
type tokenOwner struct {
	Path    string         `json:"path"`
	Cluster wire.ClusterID `json:"cluster"`
	Node    ranges.NodeID  `json:"node"`
}

// store begins the names of a store's tokens at all paths.
func (o tokenOwner) store() string { return fmt.Sprintf("%v-%v-", o.Node, o.Cluster) }

func (o tokenOwner) fileName() string {
	return fmt.Sprintf("%s%.12x", o.store(), sha256.Sum256([]byte(o.Path)))
}

func ownerOf(path string, id Identity) tokenOwner {
	if abs, err := filepath.Abs(path); err == nil {
		path = abs
	}
	return tokenOwner{strings.ToValidUTF8(path, "?"), id.Cluster, id.Node}
}

// A TokenDir holds the StartTokens of one user's nodes on this machine. A nil one has none.
type TokenDir struct {
	root    *os.Root
	session string
}

// OpenTokenDir opens this user's own directory within parent, or within the first usual place that will do if parent is empty.
// It fails if that could outlast the machine's memory, or if another user could have put a token there.
func OpenTokenDir(parent string) (d *TokenDir, err error) {
	if parent == "" {
		for _, usual := range usualTokenDirs() {
			d, err = OpenTokenDir(usual)
			if err == nil {
				break
			}
		}
		return d, err
	}
	session, err := memorySession(parent)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", parent, err)
	}
	path := filepath.Join(parent, fmt.Sprint("drover-", os.Geteuid()))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	opened, err := root.Stat(".")
	named, _ := os.Lstat(path) // It is not the same if it is a link.
	if err != nil || !os.SameFile(opened, named) || opened.Mode().Perm()&0o022 != 0 || int(opened.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		root.Close()
		return nil, fmt.Errorf("%s must be a directory that only this user can write", path)
	}
	return &TokenDir{root, session}, nil
}

func (d *TokenDir) String() string {
	if d == nil {
		return "none"
	}
	return d.root.Name()
}

// Close leaves the tokens where they are.
func (d *TokenDir) Close() {
	if d != nil {
		d.root.Close()
	}
}

// Load returns the token of the store in dir. One that is missing or cannot be read is none.
func (d *TokenDir) Load(dir *Dir) StartToken {
	if d == nil {
		return StartToken{}
	}
	owner := ownerOf(dir.path, dir.Identity())
	if r, err := d.read(owner.fileName()); err == nil && r.tokenOwner == owner && r.Session == d.session {
		return r.StartToken
	}
	return StartToken{}
}

func (d *TokenDir) read(name string) (r tokenRecord, err error) {
	b, err := d.root.ReadFile(name)
	if err != nil {
		return r, err
	}
	if len(b) < liveBytes || json.Unmarshal(b[liveBytes:], &r) != nil {
		return r, ErrDamaged
	}
	r.Synced, r.Begun = binary.NativeEndian.Uint64(b), binary.NativeEndian.Uint64(b[8:]) != 0
	return r, nil
}

// Delete does to the token of the store at path what a reboot would.
func (d *TokenDir) Delete(path string) error {
	id, err := Read(path)
	if err == nil {
		err = d.root.Remove(ownerOf(path, id).fileName())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// A LiveToken is the StartToken of a running store. It is mapped, so keeping it up takes no system call. A nil one keeps nothing.
type LiveToken struct {
	file *os.File // Locked, which keeps Sweep away.
	page []byte
}

// Replace gives the store in dir the token of a boot that has yet to begin, or fails and leaves the one that it had.
func (d *TokenDir) Replace(dir *Dir, t StartToken) (*LiveToken, error) {
	if d == nil {
		return nil, nil
	}
	owner := ownerOf(dir.path, dir.Identity())
	record, _ := json.Marshal(tokenRecord{t, owner, d.session}) // It has only numbers and text.
	content := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, t.Synced), 0)
	name := owner.fileName()
	file, err := d.root.OpenFile(name+newSuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	live := &LiveToken{file: file}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX); err == nil {
		_, err = file.Write(append(content, record...)) // This finds the memory, so that no store to the page can fail.
	}
	if err == nil {
		live.page, err = unix.Mmap(int(file.Fd()), 0, liveBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err == nil {
		err = d.root.Rename(name+newSuffix, name)
	}
	if err != nil {
		live.Close()
		return nil, err
	}
	return live, nil
}

// Revoke deletes every token of the store in dir but live, at any path. It must precede each boot, since
// a token that the boot does not advance would vouch for a disk from before it.
func (d *TokenDir) Revoke(dir *Dir, live *LiveToken) error {
	if d == nil {
		return nil
	}
	owner := ownerOf(dir.path, dir.Identity())
	files, err := fs.ReadDir(d.root.FS(), ".")
	for _, f := range files {
		name := f.Name()
		if !strings.HasPrefix(name, owner.store()) || strings.HasSuffix(name, newSuffix) || live != nil && name == owner.fileName() {
			continue
		}
		if failed := d.root.Remove(name); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // The whole directory has been deleted.
		return nil
	}
	return err
}

// Begin must follow once the boot is durable, and precede all that the store says.
func (t *LiveToken) Begin() { t.set(8, 1) }

// Advance must follow a sync of the log, before anything that waited for it leaves.
func (t *LiveToken) Advance(synced uint64) { t.set(0, synced) }

func (t *LiveToken) set(offset int, word uint64) {
	if t != nil {
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&t.page[offset])), word)
	}
}

// Close leaves the token for the next start.
func (t *LiveToken) Close() {
	if t != nil {
		_ = unix.Munmap(t.page) // It fails only if nothing was mapped.
		t.file.Close()
	}
}

// Sweep deletes the Dispensable tokens of stores that neither run nor are where they were. So it seems of a store whose
// disk is being put back, which is just when its token is needed.
// It reads other nodes' directories, and so may wait for their disks.
func (d *TokenDir) Sweep() {
	if d == nil {
		return
	}
	files, _ := fs.ReadDir(d.root.FS(), ".") // What it misses is left for the next.
	for _, f := range files {
		d.sweep(f.Name())
	}
}

func (d *TokenDir) sweep(name string) {
	file, err := d.root.Open(name)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 || unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return // It is being made, or its store runs.
	}
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
	r, err := d.read(name)
	if err == nil && r.Dispensable {
		var id Identity
		id, err = Read(r.Path)
		if err == nil && ownerOf(r.Path, id) != r.tokenOwner {
			err = fs.ErrNotExist
		}
	}
	gone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, ErrDamaged)
	if now, _ := d.root.Stat(name); gone && os.SameFile(info, now) {
		_ = d.root.Remove(name) // Another node may have been quicker.
	}
}
