//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

// startRereads reads keys often and changes them seldom, so that a copy which has missed a write stays wrong for long enough to be read.
func startRereads(r *run) {
	db := r.dial()
	for range 8 {
		r.load.Go(func(ctx context.Context) {
			for sleep(ctx, 2*time.Millisecond) {
				op := history.Op{Kind: history.Get, Key: keyIn(rand.N(buckets), fmt.Sprint("seldom/", rand.N(8)))}
				switch dice := rand.N(64); {
				case dice == 0:
					op.Kind = history.Put
				case dice < 5:
					op.Kind, op.Value = history.Put, fmt.Sprint("v", valuesWritten.Add(1), strings.Repeat(".", rand.N(1<<rand.N(13))))
				}
				r.call(db, op)
			}
		})
	}
}

// cachedReads has ranges and leaderships leave nodes and return to them. No process ends, so each keeps what it has cached.
func cachedReads(r *run) {
	r.proxied = true
	r.found(4)
	r.preload()
	r.startLoad()
	startRereads(r)
	r.startScans()
	r.keepScanning(true)
	stop := r.shuttle(r.nodes...)
	for i, f := range []fault{pause, cutOff, pause, cutOff, pause} {
		time.Sleep(3 * time.Second)
		r.split(fmt.Sprint("seldom/", i+1))
		heal := r.inflict(f, r.busiest())
		time.Sleep(3 * time.Second)
		heal()
		r.settle()
	}
	stop()
	time.Sleep(5 * time.Second)
}
