package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/job"
)

func TestProgressHasAPercentageUntilItPassesItsEstimate(t *testing.T) {
	if text := describeProgress(job.Progress{Done: 1 << 20, Total: 4 << 20}, time.Second); !strings.Contains(text, "25%, ") || !strings.Contains(text, "3s left") {
		t.Errorf("a quarter of the way, it says %q", text)
	}
	if text := describeProgress(job.Progress{Done: 5 << 20, Total: 4 << 20}, time.Second); strings.Contains(text, "%") || !strings.Contains(text, "B/s") {
		t.Errorf("past the estimate, it says %q", text)
	}
}
