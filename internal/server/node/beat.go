package node

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/net/transport"
)

var trialSettings = strings.Split(os.Getenv("DROVER_TRIAL"), ",")

type beat struct {
	length atomic.Int64
	gap    atomic.Int64
	writes atomic.Int64
	slot   int64
	cpu    time.Duration
	rounds int
	worked time.Duration
	lends  transport.Lending
	sw     int64
}

func (b *beat) Length() time.Duration { return time.Duration(b.length.Load()) }

func (b *beat) after(began, took time.Duration) transport.Lending {
	b.rounds++
	b.worked += took
	now := time.Now().Unix()
	if now != b.slot {
		var ru syscall.Rusage
		_ = syscall.Getrusage(0, &ru)
		cpu := time.Duration(ru.Utime.Nano() + ru.Stime.Nano())
		writes := b.writes.Swap(0)
		n := int64(len(trialSettings))
		if writes > 500 {
			fmt.Fprintf(os.Stderr, "TRIAL %d %s %d %d %d %d %d\n", b.slot, trialSettings[b.slot/2%n], (cpu - b.cpu).Microseconds(), b.rounds, b.worked.Microseconds(), writes, ru.Nvcsw-b.sw)
		}
		b.slot, b.cpu, b.rounds, b.worked, b.sw = now, cpu, 0, 0, ru.Nvcsw
		var us, lends, gap int64
		if writes > 500 {
			_, _ = fmt.Sscanf(trialSettings[now/2%n], "%d/%d/%d", &us, &lends, &gap)
		}
		b.length.Store(us * 1000)
		b.gap.Store(gap)
		b.lends = transport.Lending(lends)
	}
	return b.lends
}
