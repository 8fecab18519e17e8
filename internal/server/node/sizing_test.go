package node

import (
	"strings"
	"testing"
)

func TestANodeThatIsTooSmallForItsDataSaysSo(t *testing.T) {
	for want, got := range map[string]string{
		"":                    sizingWarning(1<<40, 64<<30, 80_000, 1<<20),
		"--memory of 4096":    sizingWarning(1<<40, 4<<30, 80_000, 1<<20),
		"descriptors to 2400": sizingWarning(20<<30, 4<<30, 600, 1024),
	} {
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
