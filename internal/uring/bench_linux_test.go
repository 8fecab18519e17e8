package uring

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/poll"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// BenchmarkSync compares ways to sync a frame of the Raft log and then write its mark, as an
// event loop sees them. The CPU time includes io_uring's threads, but not the kernel's own.
func BenchmarkSync(b *testing.B) {
	const fileBytes, frameBytes = 16 << 20, 16 << 10
	for _, way := range []string{
		"goroutine", "goroutine-dsync", "goroutine-direct", "eventfd", "eventfd-direct",
		"ring", "ring-nomark", "ring-direct", "ring-direct-inline", "ring-direct-inline-nomark",
	} {
		b.Run(way, func(b *testing.B) {
			has := func(word string) bool { return strings.Contains(way, word) }
			path := filepath.Join(b.TempDir(), "log")
			memory := must(unix.Mmap(-1, 0, 256<<10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
			clear(memory)
			flags := os.O_RDWR | os.O_CREATE
			if has("direct") {
				flags |= unix.O_DIRECT
			}
			file, markFile := must(os.OpenFile(path, flags, 0o600)), must(os.Create(path+".mark"))
			defer file.Close()
			defer markFile.Close()
			for range fileBytes / len(memory) {
				must(file.Write(memory))
			}
			must(0, file.Sync())
			fd, markFD, frame, mark := int(file.Fd()), int(markFile.Fd()), memory[:frameBytes], make([]byte, 32)

			wake := must(poll.NewSignal())
			var offset atomic.Int64
			var done atomic.Bool
			write := func() {
				if has("dsync") || has("direct") {
					must(unix.Pwritev2(fd, [][]byte{frame}, offset.Load(), unix.RWF_DSYNC))
				} else {
					must(unix.Pwrite(fd, frame, offset.Load()))
					must(0, unix.Fdatasync(fd))
				}
				must(unix.Pwrite(markFD, mark, 0))
				done.Store(true)
				wake.Raise()
			}
			var start func()
			ended := func() bool { return done.Swap(false) }
			switch {
			case has("goroutine"):
				jobs := make(chan struct{}, 1)
				defer close(jobs)
				go func() {
					for range jobs {
						write()
					}
				}()
				start = func() { jobs <- struct{}{} }
			case has("eventfd"):
				jobs := must(poll.NewSignal())
				must(0, unix.SetNonblock(jobs.FD(), false))
				go func() {
					for count := make([]byte, 8); ; {
						if _, err := unix.Read(jobs.FD(), count); err == nil {
							write()
						}
					}
				}()
				start = jobs.Raise
			default:
				ring, err := New(wake.FD())
				if err != nil {
					b.Skip(err)
				}
				defer ring.Close()
				chain := []Write{{FD: fd, Bytes: frame, Durable: true, Inline: has("inline")}, {FD: markFD, Bytes: mark}}
				if has("nomark") {
					chain = chain[:1]
				}
				start = func() { chain[0].Offset = offset.Load(); ring.Start(chain...) }
				ended = func() bool { return must(ring.Ended()) }
			}

			var took []time.Duration
			var starting time.Duration
			var before, after unix.Rusage
			must(0, unix.Getrusage(unix.RUSAGE_SELF, &before))
			for b.Loop() {
				offset.Store(int64(len(took)) * frameBytes % fileBytes)
				began := time.Now()
				start()
				starting += time.Since(began)
				for !ended() {
					wake.Await(500 * time.Microsecond)
					wake.Clear()
				}
				took = append(took, time.Since(began))
			}
			must(0, unix.Getrusage(unix.RUSAGE_SELF, &after))
			slices.Sort(took)
			n := float64(b.N)
			b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/n, "cpu-µs")
			b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/n, "sleeps")
			b.ReportMetric(float64(starting.Microseconds())/n, "start-µs")
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}
