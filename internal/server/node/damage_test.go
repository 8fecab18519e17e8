package node

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/disk/raftlog"
)

func TestASegmentThatStaysUnreadableRetiresTheStore(t *testing.T) {
	unreadable := fmt.Errorf("%w: %w", raftlog.ErrOutage, raftlog.ErrUnreadableFile)
	for name, c := range map[string]struct {
		lasts      time.Duration
		then, want error
	}{
		"for good":                  {time.Hour, nil, raftlog.ErrDamaged},
		"for a while":               {unreadablePatience / 2, nil, nil},
		"until no other file reads": {unreadablePatience / 2, raftlog.ErrOutage, raftlog.ErrOutage},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := openLog(t.Context(), slog.New(slog.DiscardHandler), func() (*raftlog.Log, error) {
				if time.Since(began) < c.lasts {
					return nil, unreadable
				}
				return nil, c.then
			})
			if !errors.Is(err, c.want) || untrustworthy(err) != (c.want == raftlog.ErrDamaged) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
