// Package bytesize reads sizes as people type them, and says how much memory the process may have.
package bytesize

import (
	"fmt"
	"math"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/base/cgroup"
)

// Parse reads a size such as 512MiB or 1.5 GB.
func Parse(text string) (int64, error) {
	if strings.Contains(text, ",") { // 1,500 is one and a half to much of the world.
		return 0, fmt.Errorf("%q has a comma: write a fraction with a point, and thousands with no mark", text)
	}
	n, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || n > math.MaxInt64 {
		return 0, fmt.Errorf("%q is not a size, such as 512MiB or 4GiB", text)
	}
	return int64(n), nil
}

// Memory returns the lower of the machine's memory and the limit of this process's container, or zero if neither is known.
func Memory() int64 { return lowest(memlimit.Limit(uint64(cgroup.Memory())), memlimit.FromSystem) }

func lowest(limits ...memlimit.Provider) (bytes int64) {
	for _, limit := range limits {
		if n, err := limit(); err == nil && n > 0 && n <= math.MaxInt64 && (bytes == 0 || int64(n) < bytes) {
			bytes = int64(n)
		}
	}
	return bytes
}
