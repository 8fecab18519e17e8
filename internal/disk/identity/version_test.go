package identity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
)

// The files of a retired store stay in the directory, so its mark must stay too.
func TestADirectoryMarkedForANewerVersionIsRefusedAndLeftAlone(t *testing.T) {
	for _, retired := range []bool{false, true} {
		path := booted(t)
		d := must(Open(path))
		err := errors.Join(d.Mark(version.Binary+1), d.RecordVersion(version.Binary))
		if retired {
			err = errors.Join(err, d.Retire("a test", false))
		}
		if err := errors.Join(err, d.Close()); err != nil {
			t.Fatal(err)
		}
		before := must(os.ReadFile(filepath.Join(path, identityFile)))
		_, err = Open(path)
		if _, tooOld := errors.AsType[version.TooOldError](err); !tooOld {
			t.Errorf("retired %v: %v", retired, err)
		}
		if after := must(os.ReadFile(filepath.Join(path, identityFile))); !bytes.Equal(after, before) {
			t.Errorf("retired %v: the identity became %s", retired, after)
		}
	}
}
