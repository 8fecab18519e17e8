package main

import (
	"context"
	"os"
	"sync"
	"time"
)

// A syncProbe times a small sync now and then. Jobs share the disk, so this tells whether one that failed was held up by it.
type syncProbe struct {
	mu      sync.Mutex
	samples []syncSample
}

type syncSample struct {
	ended time.Time
	took  time.Duration
}

func (p *syncProbe) run(ctx context.Context, dir string) {
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return // The jobs will say what is wrong with the directory.
	}
	defer file.Close()
	os.Remove(file.Name())
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		began := time.Now()
		if _, err := file.WriteString("."); err != nil || file.Sync() != nil {
			return
		}
		p.mu.Lock()
		p.samples = append(p.samples, syncSample{time.Now(), time.Since(began)})
		p.mu.Unlock()
	}
}

func (p *syncProbe) slowestSince(t time.Time) (slowest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.samples {
		if s.ended.After(t) {
			slowest = max(slowest, s.took)
		}
	}
	return slowest.Round(time.Millisecond)
}
