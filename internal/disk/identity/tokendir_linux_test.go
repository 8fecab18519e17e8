package identity

import (
	"strings"
	"testing"
)

func TestATokenIsKeptOnlyInMemory(t *testing.T) {
	if _, err := OpenTokenDir("/proc"); err == nil || !strings.Contains(err.Error(), "not a tmpfs") {
		t.Errorf("got %v", err)
	}
}
