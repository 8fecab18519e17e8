package timelimit

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestOnlyALimitThatIsNearlyUsedUpIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limits")
	t.Setenv(Variable, path)
	if Exceeded(70, 100) || Exceeded(100, 100) || !Exceeded(101, 100) {
		t.Error("only what is over a limit exceeds it")
	}
	Used(71, 100)
	text, err := os.ReadFile(path)
	if got := regexp.MustCompile(`timelimit_test.go:\d+ `).ReplaceAllString(string(text), "here "); got != "here 100 100\nhere 101 100\nhere 71 100\n" {
		t.Errorf("got %q, %v", text, err)
	}
}
