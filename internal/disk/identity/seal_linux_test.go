package identity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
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
