package chaos

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

func TestASavedHistoryIsJudgedAgain(t *testing.T) {
	put := lincheck.Op{Kind: wire.Put, Key: receipt(1, 1), Value: "v", Outcome: lincheck.Answered, Call: 1, Return: 2}
	empty := lincheck.Op{Kind: wire.Scan, Outcome: lincheck.Answered, Call: 3, Return: 4}
	full := empty
	full.Pairs = []lincheck.Pair{{Key: put.Key, Value: put.Value}}
	for _, c := range []struct {
		ops     []lincheck.Op
		timeout time.Duration
		want    string
	}{
		{[]lincheck.Op{put, full}, CheckTimeout, ""},
		{[]lincheck.Op{put, full}, 0, "(0 violated, 1 undecided)"},
		{[]lincheck.Op{put, empty}, CheckTimeout, "(1 violated, 0 undecided)"},
		{[]lincheck.Op{put, empty}, CheckTimeout, "lost: "},
		{[]lincheck.Op{put}, CheckTimeout, "not checked"},
	} {
		dir := t.TempDir()
		file, err := lincheck.Create(filepath.Join(dir, historyFile))
		check(t, err)
		for _, op := range c.ops {
			file.Add(op)
		}
		check(t, file.Close())
		result, err := Recheck(dir, c.timeout)
		check(t, err)
		if got := result.Verdicts(Durable, Linearizable); !strings.Contains(got, c.want) || (c.want == "") != (len(result.Violations) == 0) {
			t.Errorf("want %q, got:\n%s", c.want, got)
		}
	}
}
