package node

import (
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/base/bytesize"
)

// usualMemory does not grow with the machine, which several nodes may share.
const usualMemory = 4 << 30

var machineMemory = sync.OnceValue(bytesize.Memory)

// DefaultMemory is the Config.Memory that suits this machine or container, if the operator gives none.
func DefaultMemory() int64 { return min(usualMemory, fittingMemory(machineMemory())) }

// fittingMemory leaves a third of the room to the page cache, and to the quarter by which clients can push a node past its target.
func fittingMemory(room int64) int64 {
	if room == 0 {
		return usualMemory
	}
	return max(minMemory, room/3*2&^(1<<20-1))
}

// checkMemory refuses more than there is.
func checkMemory(memory, room int64) error {
	if room != 0 && memory > room {
		return fmt.Errorf("--memory is %s, but this machine or container has only %s: give it at most %s",
			humanize.IBytes(uint64(memory)), humanize.IBytes(uint64(room)), humanize.IBytes(uint64(fittingMemory(room))))
	}
	return nil
}

// memoryWarning says if the node could be killed under load.
func memoryWarning(memory, room int64) string {
	if room == 0 || memory <= room/5*4 {
		return ""
	}
	return fmt.Sprintf("its --memory is %s, but its machine or container has only %s, so it may be killed as its caches fill: give it at most %s",
		humanize.IBytes(uint64(memory)), humanize.IBytes(uint64(room)), humanize.IBytes(uint64(fittingMemory(room))))
}
