// Package trial switches variants of the write path once a second, in all processes at once, to compare them within one run.
// It exists for one measurement: see journal/decisions/staying-awake.md.
package trial

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Each is zero unless the file $DROVER_TRIAL names it.
var Share, Every, Gap, Step, Long atomic.Int64

// Or returns v as microseconds, or else usual.
func Or(v *atomic.Int64, usual time.Duration) time.Duration {
	if us := v.Load(); us != 0 {
		return time.Duration(us) * time.Microsecond
	}
	return usual
}

func init() {
	path := os.Getenv("DROVER_TRIAL")
	if path == "" {
		return
	}
	all := map[string]*atomic.Int64{"share": &Share, "every": &Every, "gap": &Gap, "step": &Step, "long": &Long}
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			text, _ := os.ReadFile(path)
			set := map[string]int64{}
			for pair := range strings.SplitSeq(string(text), ",") {
				name, value, _ := strings.Cut(pair, "=")
				set[name], _ = strconv.ParseInt(value, 10, 64)
			}
			for name, v := range all {
				v.Store(set[name])
			}
		}
	}()
}
