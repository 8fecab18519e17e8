package node

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/disk/identity"
)

func TestAStampCountsOnlyForWhatItNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stamp")
	f := loadStamp(path, 1)
	f.Nonce, f.Position, f.LogAt, f.Lulls, f.LullsAt = 7, 100, 30, xxhash.Sum64String("saved"), 20
	if err := errors.Join(f.save(), f.close()); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		clock, nonce, end uint64
		lulls             string
		ofLulls, ofLog    time.Duration
	}{
		"a restart":                 {1, 7, 100, "saved", 30, 20},
		"another clock":             {2, 7, 100, "saved", 0, 0},
		"a boot on another machine": {1, 8, 100, "saved", 30, 0},
		"a log that has gone on":    {1, 7, 101, "saved", 30, 0},
		"other lulls":               {1, 7, 100, "later", 0, 20},
	} {
		ofLulls, ofLog := loadStamp(path, c.clock).ages(50, []byte(c.lulls), identity.BootRecord{Nonce: c.nonce, End: c.end})
		if ofLulls != c.ofLulls || ofLog != c.ofLog {
			t.Errorf("%s: the lulls are %v old, and the log %v", name, ofLulls, ofLog)
		}
	}
}
