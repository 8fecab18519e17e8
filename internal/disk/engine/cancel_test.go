package engine_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// An impatient context is cancelled once it has been asked so many times.
type impatient struct {
	context.Context
	left int
}

func (c *impatient) Err() error {
	c.left--
	if c.left < 0 {
		return context.Canceled
	}
	return nil
}

// Only the disk's own errors may stop a store, and not those of a caller that gives up.
func TestAnOperationThatIsCancelledAtAnyStepLeavesTheStoreRunning(t *testing.T) {
	const keys = 40
	pairs := func(prefix string) (all []string) {
		for i := range keys {
			all = append(all, fmt.Sprintf("%s%02d=%s", prefix, i, strings.Repeat("v", 20<<10)))
		}
		return all
	}
	visiting := func(ctx context.Context) func(_, _ []byte) bool {
		return func(_, _ []byte) bool { return ctx.Err() == nil }
	}
	for name, operation := range map[string]func(context.Context, *engine.DB) error{
		"check": func(ctx context.Context, db *engine.DB) error {
			_, damaged, err := db.CheckFiles(ctx, math.MaxUint64, time.Hour, true)
			Expect(t, "damage", damaged, false)
			return err
		},
		"scan": func(ctx context.Context, db *engine.DB) error { return db.Scan(1, Everything, visiting(ctx)) },
		"back": func(ctx context.Context, db *engine.DB) error { return db.ScanBack(1, Everything, visiting(ctx)) },
		"measure": func(ctx context.Context, db *engine.DB) error {
			return db.Measure(1, Everything, func([]byte, int) bool { return ctx.Err() == nil })
		},
		"view": func(ctx context.Context, db *engine.DB) error {
			view := db.View(1, Everything)
			defer view.Close()
			return view.Scan(visiting(ctx))
		},
	} {
		for _, layout := range []engine.Layout{engine.OnPebble, engine.OnShelves} {
			t.Run(fmt.Sprint(name, "/", layout), func(t *testing.T) {
				fs := vfs.NewMem()
				db := openAs(t, fs, layout, false)
				Write(db, CommitStage(t, db, 2, pairs("based")...), pairs("later")...)
				Must(t, db.Close())
				db = openAs(t, fs, layout, false)
				for steps := 0; ; steps++ {
					ctx := &impatient{t.Context(), steps}
					if err := operation(ctx, db); err != nil && !errors.Is(err, context.Canceled) || db.Err() != nil {
						t.Fatalf("cancelled at step %d, it ends with %v, and the store with %v", steps, err, db.Err())
					} else if ctx.left >= 0 {
						Expect(t, "it can be cancelled", steps > 0, true)
						return
					}
				}
			})
		}
	}
}
