package identity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASealOutlastsARestartButNoCopy(t *testing.T) {
	for name, c := range map[string]struct {
		script string // It runs in the directory above, which has an older copy.
		want   bool
	}{
		"a restart":                       {"true", false},
		"a rename":                        {"mv dir away && mv away dir", false},
		"a new directory":                 {"rm -r dir && cp -a copy dir", true},
		"a copy over the files":           {"cp -r copy/. dir", true},
		"one file put back, with times":   {"cp -p copy/written dir", true},
		"the store alone, over its files": {"cp -r copy/store dir", true},
		"an operator's touch":             {"touch dir/LOCK", true},
	} {
		t.Run(name, func(t *testing.T) {
			above := t.TempDir()
			path := filepath.Join(above, "dir")
			written := filepath.Join(path, "written")
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			run := func(script string) {
				time.Sleep(20 * time.Millisecond) // A file system's clock is coarse.
				must(exec.Command("sh", "-c", `cd "$0" && `+script, above).Run())
			}
			d, err := Open(path)
			must(errors.Join(err, os.WriteFile(written, []byte("old"), 0o600)))
			must(errors.Join(os.Mkdir(filepath.Join(path, storeDir), 0o700), d.label(d.Identity())))
			must(d.Update(func(id *Identity) { id.Seal = d.ReadSeal(written) }))
			run("cp -a dir copy")
			must(errors.Join(os.WriteFile(written, []byte("new"), 0o600), d.Close()))
			run(c.script)
			d, err = Open(path)
			must(err)
			defer d.Close()
			must(d.CheckSeal(written))
			if got := d.Identity().Doubted; got != c.want {
				t.Errorf("in doubt: %v", got)
			}
		})
	}
}

// Version 0.1.0 made no seal.
func TestACopyIsFoundWithoutASeal(t *testing.T) {
	var here unix.Statx_t
	tellsBirth := unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &here) == nil && here.Mask&unix.STATX_BTIME != 0
	for name, c := range map[string]struct {
		script string
		peers  bool
		want   bool
	}{
		"a restart":                     {"true", true, false},
		"a rename":                      {"mv dir away && mv away dir", true, false},
		"a copy with times":             {"mv dir away && cp -a away dir", true, true},
		"a copy without times":          {"mv dir away && cp -r away dir", true, tellsBirth},
		"a lone node's copy with times": {"mv dir away && cp -a away dir", false, true},
		"a copy over its own files":     {"cp -r dir away && cp -r away/. dir", true, tellsBirth},
		"a touch of the lock":           {"touch dir/LOCK", true, tellsBirth},
	} {
		t.Run(name, func(t *testing.T) {
			above := t.TempDir()
			path := filepath.Join(above, "dir")
			written := filepath.Join(path, "written")
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			d, err := Open(path)
			must(errors.Join(err, os.WriteFile(written, []byte("old"), 0o600), os.Mkdir(filepath.Join(path, storeDir), 0o700)))
			must(d.Update(func(id *Identity) { id.Node, id.History = 1, id.History.Begin(NewNonce(false)) }))
			must(d.label(d.Identity()))
			if c.peers {
				must(d.SaveSightings(Sightings{2: {}}))
			}
			time.Sleep(2 * copyTime)
			must(errors.Join(os.WriteFile(written, []byte("new"), 0o600), d.Close()))
			time.Sleep(20 * time.Millisecond) // A file system's clock is coarse.
			must(exec.Command("sh", "-c", `cd "$0" && `+c.script, above).Run())
			d, err = Open(path)
			must(err)
			defer d.Close()
			must(d.CheckSeal(written))
			if got := d.Identity().Doubted; got != c.want {
				t.Errorf("in doubt: %v", got)
			}
		})
	}
}
