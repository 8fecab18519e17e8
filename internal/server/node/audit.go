package node

import (
	"bytes"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-kv/drover/internal/base/clock"
)

const (
	// Each credential may have so much of its audit waiting in a LogQueue, whatever else does.
	auditQueueBytes = 64 << 10

	// And it may add so much in a second, after a burst. That is about 700 lines.
	auditBytesPerS, auditBurstBytes = 128 << 10, 1 << 20

	auditRetryGap = 5 * time.Millisecond
)

// An auditShare is one credential's room in a LogQueue.
type auditShare struct {
	queued int // Bytes.
	pace   *rate.Limiter
}

// audit logs what a credential does, at any --log-level. It waits so long for room in that credential's share, and reports whether
// it has found some. So nobody's lines can crowd out another's, and a caller can refuse what would go unlogged.
func (c *Config) audit(wait time.Duration, credential, message string, args ...any) (logged bool) {
	args = append([]any{"credential", credential}, args...)
	if c.LogQueue == nil || credential == "" {
		c.Log.Info(message, args...)
		return true
	}
	var line bytes.Buffer
	slog.New(slog.NewTextHandler(&line, nil)).Info(message, args...)
	for end := clock.Now().Add(wait); !c.LogQueue.keep(credential, line.Bytes()); time.Sleep(auditRetryGap) {
		if clock.Now() >= end {
			return false
		}
	}
	return true
}

// auditAnyway is audit for what is not refused. A line that finds no room takes its chance with the rest of the log.
func (c *Config) auditAnyway(credential, message string, args ...any) {
	if !c.audit(0, credential, message, args...) {
		c.Log.Warn(message, append([]any{"credential", credential}, args...)...)
	}
}

// keep takes a line, if the credential's share has room.
func (q *LogQueue) keep(credential string, line []byte) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	share := q.shares[credential]
	if share == nil {
		share = &auditShare{pace: rate.NewLimiter(auditBytesPerS, auditBurstBytes)}
		q.shares[credential] = share
	}
	if share.queued >= auditQueueBytes || !share.pace.AllowN(time.Now(), len(line)) {
		return false
	}
	q.add(line, &share.queued)
	return true
}
