package node

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
)

func TestNoCredentialCrowdsAnotherOutOfTheAudit(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		q := NewLogQueue(pipe)
		cfg := &Config{LogQueue: q, Log: slog.New(slog.NewTextHandler(q, &slog.HandlerOptions{Level: slog.LevelError}))}
		for q.Lost() == 0 {
			cfg.Log.Error(strings.Repeat("noise", 100))
		}
		taken := 0
		for cfg.audit(time.Second, "shop", "a flood") {
			taken++
		}
		for range 20 {
			cfg.auditAnyway("admin", "a grant")
		}
		go func() {
			q.Flush()
			pipe.Close()
		}()
		text, _ := io.ReadAll(reader)
		if floods, grants := strings.Count(string(text), "a flood"), strings.Count(string(text), `"a grant" credential=admin`); floods != taken || taken < 100 || grants != 20 {
			t.Errorf("the log has %d of %d lines of the flood, and %d of 20 grants", floods, taken, grants)
		}
	})
}

func TestACredentialCannotFillTheLogsDiskAtAnyRate(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var disk strings.Builder
		cfg := &Config{LogQueue: NewLogQueue(&disk)}
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			if !cfg.audit(time.Second, "shop", strings.Repeat("k", 1000)) {
				t.Fatal("it is refused, and not slowed")
			}
		}
		cfg.LogQueue.Flush()
		if disk.Len() > auditBurstBytes+11*auditBytesPerS {
			t.Errorf("it has written %d bytes", disk.Len())
		}
	})
}
