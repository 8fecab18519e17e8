package node

import (
	"strings"
	"testing"
)

func TestMemoryFitsTheContainer(t *testing.T) {
	if got := fittingMemory(768 << 20); got != 512<<20 || memoryWarning(got, 768<<20) != "" {
		t.Errorf("%d bytes are to fit 768 MiB", got)
	}
	if got := memoryWarning(3<<30, 3<<30); !strings.Contains(got, "at most 2.0 GiB") {
		t.Errorf("a node that is given all of its container's memory says %q", got)
	}
	if err := checkMemory(4<<30, 3<<30); err == nil || !strings.Contains(err.Error(), "only 3.0 GiB") || checkMemory(3<<30, 3<<30) != nil || checkMemory(1<<40, 0) != nil {
		t.Errorf("only more than there is must be refused: %v", err)
	}
	if fittingMemory(0) != usualMemory || memoryWarning(1<<40, 0) != "" {
		t.Error("an unknown limit is taken for a small one")
	}
}
