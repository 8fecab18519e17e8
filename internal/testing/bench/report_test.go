package bench

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/bench/tally"
)

func TestAReportClaimsNoReadBackThatDidNotFinish(t *testing.T) {
	for _, problems := range [][]string{nil, {"the read-back did not finish"}} {
		var text strings.Builder
		r := Report{SharedKeys: 1}
		r.Problems = problems
		r.Print(&text)
		if strings.Contains(text.String(), "all data read back") != (problems == nil) {
			t.Errorf("with problems %q it says:\n%s", problems, &text)
		}
	}
}

func TestTheSummaryIsOneShortLine(t *testing.T) {
	worst := tally.Window{Seconds: 60, WriteP50Ms: 10_000, WriteP99Ms: 10_000, ReadP50Ms: 0.123, ReadP99Ms: 10_000, StallMs: 123_456, LagP99Ms: 10_000}
	r := Report{Run: "grow", Before: worst, During: worst, CPUPerRequestUs: 50.5, Failed: 1e8, Refusals: 1e9, Violations: 1e6, Change: Change{Began: 1}}
	r.Judge()
	line := r.Summary()
	for _, want := range []string{"grow was limited by its load generator:", "cpu_us=50.5 even_s=never failed=100000000 refused=1000000000 wrong=1000000", "during_read_p50=0.123", "stall=123456 lag_p99=10000"} {
		if !strings.Contains(line, want) || len(line) >= 400 || strings.Contains(line, "\n") {
			t.Errorf("want %q in one short line, and not in %q", want, line)
		}
	}
}
