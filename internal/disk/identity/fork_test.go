package identity

import (
	"errors"
	"os"
	"slices"
	"testing"
)

// A link to itself cannot be read, like a file on a bad sector or for which no descriptor is left.
func TestAForkThatCannotBeReadAtAStartIsStillThere(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	d, err := Open(t.TempDir())
	must(err)
	path, spans := d.ForkPath(), []string{"a to b"}
	must(errors.Join(d.SaveFork(Fork{Spans: spans}), d.Close(), os.Rename(path, path+".away"), os.Symlink(path, path)))

	d, err = Open(d.Path())
	must(err)
	defer d.Close()
	if _, found := d.Fork(); !found {
		t.Error("the fork is forgotten")
	}
	must(os.Rename(path+".away", path))
	d.LoadFork()
	must(errors.Join(os.Remove(path), os.Symlink(path, path)))
	d.LoadFork()
	if f, _ := d.Fork(); !slices.Equal(f.Spans, spans) {
		t.Errorf("once it has been read, its spans are %q", f.Spans)
	}
	must(os.Remove(path))
	d.LoadFork()
	if _, found := d.Fork(); found {
		t.Error("the fork outlasts its file")
	}
}
