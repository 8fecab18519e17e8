package bytesize

import (
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestSizesAsPeopleTypeThem(t *testing.T) {
	for _, text := range []string{"1.5GiB", " 1.5 gib\r", "1536Mi", "1610612736"} {
		if n, err := Parse(text); n != 3<<29 {
			t.Errorf("%q is %d, %v", text, n, err)
		}
	}
	for text, cause := range map[string]string{"1,5GiB": "comma", "1,500MB": "comma", "": "not a size", "-1MB": "not a size", "9EiB": "not a size"} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestMemoryIsTheLowestKnownLimit(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	if got := lowest(memlimit.Limit(9), none, memlimit.Limit(4), memlimit.Limit(7)); got != 4 {
		t.Errorf("got %d", got)
	}
}
