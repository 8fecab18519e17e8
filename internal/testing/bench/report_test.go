package bench

import (
	"strings"
	"testing"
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
