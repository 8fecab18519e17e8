package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const warmUp = 2 * time.Second

// runLoad offers requests on a fixed schedule and times each from the moment it
// was due, so a stall counts against every request that it delayed.
func runLoad(addrs []string, writes, reads, size int, linger, length time.Duration) {
	links := make([]*link, len(addrs))
	for i, addr := range addrs {
		links[i] = dial(addr, linger)
	}
	var mu sync.Mutex
	waits := [2][]time.Duration{kindRead: samples(reads, length), kindWrite: samples(writes, length)}
	start := time.Now()
	for _, l := range links {
		go l.receive(func(kind byte, token uint64, _ []byte) {
			if due := time.Duration(token); due >= warmUp {
				wait := time.Since(start) - due
				mu.Lock()
				waits[kind] = append(waits[kind], wait)
				mu.Unlock()
			}
		})
	}

	bodies := [2][]byte{kindRead: make([]byte, 24), kindWrite: make([]byte, size)}
	var offered [2]int
	gap := time.Second / time.Duration(writes+reads)
	for due := time.Duration(0); due < length; due += gap {
		for time.Since(start) < due {
			nap()
		}
		kind := kindRead
		if rand.IntN(writes+reads) < writes {
			kind = kindWrite
		}
		if due >= warmUp {
			offered[kind]++
		}
		links[rand.IntN(len(links))].send(kind, uint64(due), bodies[kind])
	}
	time.Sleep(time.Second)

	mu.Lock()
	defer mu.Unlock()
	for kind, name := range []string{"read", "write"} {
		w := waits[kind]
		if len(w) == 0 {
			continue
		}
		slices.Sort(w)
		ms := func(q float64) float64 { return w[int(q*float64(len(w)-1))].Seconds() * 1000 }
		fmt.Printf("%s: %d of %d answered, p50 %.2f p99 %.2f p99.9 %.2f max %.1f ms\n",
			name, len(w), offered[kind], ms(.5), ms(.99), ms(.999), ms(1))
	}
}

// samples sets aside a run's memory up front: growing it later would stall the
// receivers, and the stall would be measured as latency.
func samples(rate int, length time.Duration) []time.Duration {
	s := make([]time.Duration, rate*int(length/time.Second+1))
	for i := range s {
		s[i] = 1
	}
	return s[:0]
}
