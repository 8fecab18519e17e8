package shelf

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// As the engine is to use it: a Pebble without a log keeps the description, and a marker that says how many batches are
// durable. The crashes are those of Pebble's own file system, which the other tests do not share.
func TestBesidePebble(t *testing.T) {
	t.Parallel()
	fs, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	r := &rig{TB: t, rng: rng}
	history := []model{newModel()} // After each batch.
	for range 20 {
		db, err := pebble.Open("records", &pebble.Options{FS: fs, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000, Logger: quietLogger{pebble.DefaultLogger}})
		must(t, err)
		description := map[string][]byte{}
		it, err := db.NewIter(nil)
		must(t, err)
		for it.First(); it.Valid(); it.Next() {
			description[string(it.Key())] = bytes.Clone(it.Value())
		}
		must(t, it.Close())
		save := func(changes []Write) error {
			batch := db.NewBatch()
			for _, w := range append(changes, Write{Key: []byte("marker"), Value: make([]byte, len(history))}) {
				if w.Delete {
					must(t, batch.Delete(w.Key, nil))
				} else {
					must(t, batch.Set(w.Key, w.Value, nil))
				}
			}
			return errors.Join(batch.Commit(pebble.NoSync), db.Flush())
		}
		opts := tiny
		opts.FS, opts.Dir = fs, "shelves"
		if marker, created := description["marker"]; created {
			delete(description, "marker")
			history = history[:len(marker)]
			r.Store, err = Open(opts, description)
		} else {
			r.Store, err = Create(opts, save)
		}
		must(t, err)
		r.want = history[len(history)-1].copy()
		holds(t, r.Store, r.want, manner{})
		for range 1 + rng.IntN(30) {
			for range 50 {
				r.write(r.pair(rng.IntN(1000), 200))
			}
			history = append(history, r.want.copy())
			_, err := r.Tidy(noPause)
			must(t, errors.Join(err, r.Sweep()))
			if rng.IntN(5) == 0 {
				cp, err := r.Checkpoint()
				must(t, err)
				must(t, cp.Commit(save))
			}
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		r.Close()
		must(t, db.Close())
		fs = crashed
	}
	if len(history) < 100 {
		t.Fatalf("only %d batches were durable", len(history))
	}
}
