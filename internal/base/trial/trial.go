// Package trial switches variants of the write path once a second, in all processes at once, to compare them within one run.
// It exists for one measurement: see journal/decisions/staying-awake.md. Some variants are unsafe.
package trial

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Each is zero unless the file $DROVER_TRIAL names it.
var Told, Rest, Gap, NoSpare, NoParity, LongSlice, Watch, Procs atomic.Int64

// Changed is called after each switch.
var Changed atomic.Pointer[func()]

func init() {
	path := os.Getenv("DROVER_TRIAL")
	if path == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	all := map[string]*atomic.Int64{"told": &Told, "rest": &Rest, "gap": &Gap, "nospare": &NoSpare, "noparity": &NoParity, "longslice": &LongSlice, "watch": &Watch, "procs": &Procs}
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
			if f := Changed.Load(); f != nil {
				(*f)()
			}
		}
	}()
}
