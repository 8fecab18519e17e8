package quota

import (
	"maps"
	"sync"
	"sync/atomic"
)

// A tally counts clients' requests by credential, for as long as someone watches.
type tally struct {
	watchers atomic.Int32
	mu       sync.Mutex
	counts   map[string]float64
}

// maxTallied bounds the credentials that are counted.
const maxTallied = 1 << 16

// CountRequest says that the client has sent one request.
func (a *Account) CountRequest() {
	t := &a.pool.tally
	if t.watchers.Load() == 0 || a.standing() != client {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if credential := *a.credential.Load(); t.counts != nil && (len(t.counts) < maxTallied || t.counts[credential] > 0) {
		t.counts[credential]++
	}
}

// CountRequests returns how many requests each credential's clients have sent while wait ran.
func (p *Pool) CountRequests(wait func()) map[string]float64 {
	t := &p.tally
	t.mu.Lock()
	if t.watchers.Add(1) == 1 {
		t.counts = map[string]float64{}
	}
	before := maps.Clone(t.counts)
	t.mu.Unlock()

	wait()

	t.mu.Lock()
	defer t.mu.Unlock()
	sent := map[string]float64{}
	for credential, count := range t.counts {
		if count > before[credential] {
			sent[credential] = count - before[credential]
		}
	}
	if t.watchers.Add(-1) == 0 {
		t.counts = nil
	}
	return sent
}
