package identity

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWhatATokenShows(t *testing.T) {
	ended := func(position uint64, nonces ...uint64) (h History) {
		for _, nonce := range nonces {
			h, _ = h.Begin(nonce).EndedAt(position)
		}
		return h
	}
	running := StartToken{Boot: 2, Nonce: 22, Before: 11, Begun: true, Synced: 100}
	starting := running
	starting.Begun = false
	for name, c := range map[string]struct {
		token      StartToken
		disk       History
		names, old bool
	}{
		"a kill":                              {running, ended(100, 11, 22), true, false},
		"a kill within a sync":                {running, ended(101, 11, 22), true, false},
		"a kill before the boot was durable":  {starting, ended(100, 11), true, false},
		"a kill just after":                   {starting, ended(100, 11, 22), true, false},
		"a reboot":                            {StartToken{}, ended(100, 11, 22), false, false},
		"blocks from this boot":               {running, ended(99, 11, 22), true, true},
		"blocks from the boot before":         {running, ended(100, 11), false, true},
		"such blocks, and an early kill":      {starting, ended(99, 11), true, true},
		"blocks from before the first boot":   {running, nil, false, true},
		"a copy that made that boot too":      {running, ended(200, 11, 23), false, true},
		"a disk that has since run elsewhere": {running, ended(200, 11, 22, 33), false, false},
	} {
		if names, err := c.token.Names(c.disk), c.token.Check(c.disk); names != c.names || errors.Is(err, ErrOutdated) != c.old {
			t.Errorf("after %s, the token names the last boot: %v, and finds %v", name, names, err)
		}
	}
}

func succeeds(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func memoryDir(t *testing.T) string {
	places := usualTokenDirs()
	parent, err := os.MkdirTemp(places[len(places)-1], "drover-test")
	if errors.Is(err, os.ErrNotExist) {
		t.Skip("this machine has no /dev/shm")
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(parent) })
	return parent
}

func newStoreDir(t *testing.T) *Dir {
	d, err := Open(t.TempDir())
	succeeds(t, err)
	t.Cleanup(func() { d.Close() })
	succeeds(t, d.Update(func(id *Identity) { id.Cluster, id.Node = 7, 1 }))
	return d
}

func TestATokenOutlastsItsProcessButNotItsStore(t *testing.T) {
	tokens, err := OpenTokenDir(memoryDir(t))
	succeeds(t, err)
	defer tokens.Close()
	want := StartToken{Boot: 2, Nonce: 22, Before: 11, Begun: true, Synced: 100, Dispensable: true}
	stopped, removed, retired, hidden := newStoreDir(t), newStoreDir(t), newStoreDir(t), newStoreDir(t)
	for _, d := range []*Dir{stopped, removed, retired, hidden} {
		live, err := tokens.Replace(d, StartToken{Boot: 2, Nonce: 22, Before: 11, Synced: 5, Dispensable: true})
		succeeds(t, err)
		live.Begin()
		live.Advance(100)
		if d == hidden { // It runs, but in another container.
			defer live.Close()
		} else {
			live.Close()
		}
	}
	succeeds(t, os.RemoveAll(removed.path), os.RemoveAll(hidden.path), retired.Update(func(id *Identity) { id.Node = 2 }))
	tokens.Sweep()
	left, err := os.ReadDir(tokens.root.Name())
	if err != nil || len(left) != 2 || tokens.Load(stopped) != want || tokens.Load(hidden) != want {
		t.Errorf("%d tokens are left (%v), among them %+v and %+v", len(left), err, tokens.Load(stopped), tokens.Load(hidden))
	}
	if got := tokens.Load(newStoreDir(t)); got != (StartToken{}) {
		t.Errorf("a copy of the store at another path has the token %+v", got)
	}
	tokens.session = "after a reboot"
	if got := tokens.Load(stopped); got != (StartToken{}) {
		t.Errorf("%+v has outlasted the machine's memory", got)
	}
}

func TestATokenThatIsNeededOutlastsTheRestoreOfItsDisk(t *testing.T) {
	for name, meanwhile := range map[string]func(path string) error{
		"unmounted":   os.RemoveAll,
		"half copied": func(path string) error { return os.Truncate(filepath.Join(path, identityFile), 0) },
		"hidden by another container's": func(path string) error {
			return writeFile(filepath.Join(path, identityFile), Identity{Cluster: 8, Node: 1})
		},
	} {
		tokens, err := OpenTokenDir(memoryDir(t))
		succeeds(t, err)
		defer tokens.Close()
		d, want := newStoreDir(t), StartToken{Boot: 2, Nonce: 22}
		live, err := tokens.Replace(d, want)
		live.Close()
		succeeds(t, err, meanwhile(d.path))
		tokens.Sweep()
		if got := tokens.Load(d); got != want {
			t.Errorf("a disk that was %s has the token %+v", name, got)
		}
	}
}

func TestNoOtherUserCanHaveMadeAToken(t *testing.T) {
	for name, spoil := range map[string]func(own string) error{
		"that all may write": func(own string) error { return os.Chmod(own, 0o777) },
		"of another user":    func(own string) error { return os.Chown(own, os.Geteuid()+1, -1) },
		"behind a link":      func(own string) error { return errors.Join(os.Rename(own, own+"-x"), os.Symlink(own+"-x", own)) },
	} {
		t.Run(name, func(t *testing.T) {
			parent := memoryDir(t)
			tokens, err := OpenTokenDir(parent)
			succeeds(t, err)
			tokens.Close()
			if err := spoil(tokens.root.Name()); errors.Is(err, os.ErrPermission) && os.Geteuid() != 0 {
				t.Skip("only root can give a directory away")
			} else if err != nil {
				t.Fatal(err)
			}
			if _, err := OpenTokenDir(parent); err == nil {
				t.Error("the directory is used")
			}
		})
	}
}

func TestACopyOfFilesShows(t *testing.T) {
	for name, c := range map[string]struct {
		change func(d *Dir, mark string) error
		want   bool
	}{
		"a write of the store's": {func(_ *Dir, mark string) error { return os.WriteFile(mark, []byte("later"), 0o600) }, false},
		"a seal of 0.2.0": {func(d *Dir, _ string) error {
			return d.Update(func(id *Identity) { id.Seal, id.OldSeal = "", id.Seal+"1 2 3 true" })
		}, false},
		"one of other files": {func(d *Dir, _ string) error {
			return d.Update(func(id *Identity) { id.Seal, id.OldSeal = "", "1 2 3 1 2 3 true" })
		}, true},
		"rsync -a": {func(_ *Dir, mark string) error { return os.Chtimes(mark, time.Time{}, time.Unix(1, 0)) }, true},
		"cp -r":    {func(d *Dir, _ string) error { return os.WriteFile(filepath.Join(d.path, lockFile), nil, 0o600) }, true},
	} {
		d := newStoreDir(t)
		mark := d.PartPath("mark")
		succeeds(t, os.Mkdir(filepath.Dir(mark), 0o700), os.WriteFile(mark, nil, 0o600), d.Update(func(id *Identity) { id.Seal = d.Seal() }))
		time.Sleep(20 * time.Millisecond) // Files' times are coarse.
		succeeds(t, c.change(d, mark))
		if got := d.IsCopy("mark"); got != c.want {
			t.Errorf("after %s: got %v", name, got)
		}
	}
}

func TestABootRevokesTheTokensThatItDoesNotAdvance(t *testing.T) {
	tokens, err := OpenTokenDir(memoryDir(t))
	succeeds(t, err)
	defer tokens.Close()
	original, moved, neighbour := newStoreDir(t), newStoreDir(t), newStoreDir(t)
	succeeds(t, neighbour.Update(func(id *Identity) { id.Node = 11 }))
	var live *LiveToken
	for _, d := range []*Dir{original, neighbour, moved} {
		live, err = tokens.Replace(d, StartToken{Boot: 2, Nonce: 22})
		succeeds(t, err, tokens.Revoke(d, live))
		defer live.Close()
	}
	has := func(d *Dir) bool { return tokens.Load(d) != StartToken{} }
	if has(original) || !has(moved) || !has(neighbour) {
		t.Errorf("the original has a token: %v, its copy: %v, another store: %v", has(original), has(moved), has(neighbour))
	}
	succeeds(t, tokens.Revoke(moved, nil))
	if has(moved) {
		t.Error("a boot without a token leaves the earlier one")
	}
	succeeds(t, os.RemoveAll(tokens.root.Name()), tokens.Revoke(moved, nil))
}
