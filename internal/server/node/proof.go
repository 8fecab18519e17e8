package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/disk/identity"
)

const (
	// proofWait is the longest that a starting store waits for its peers. One
	// that turns up later still checks the store before it listens to it.
	proofWait  = 2 * time.Second
	proofRetry = 50 * time.Millisecond
)

// errTwin is the case of a copied disk whose original is still at work.
var errTwin = fmt.Errorf("%w: its store is already running", identity.ErrOutdated)

// prove asks around whether history is the whole of this store's past.
func (inc *incarnation) prove(ctx context.Context, history identity.History) error {
	id := inc.dir.Identity()
	retryable := map[string]bool{} // Whether each address is worth a second try.
	for _, addr := range inc.cfg.Join {
		retryable[addr] = false
	}
	if id.Addr != "" {
		retryable[id.Addr] = false
	}
	for _, m := range inc.control.MemberList().Members {
		if m.ID != id.Node {
			retryable[m.Addr] = retryable[m.Addr] || !(m.Dead || m.Retired || m.Removed)
		}
	}
	return judge(id, history, inc.cfg.Join, inc.hearings(ctx, id, retryable))
}

// judge weighs what was heard at each address.
func judge(id identity.Identity, history identity.History, join []string, heard map[string]testimony) error {
	var foreign string
	var native bool
	for _, addr := range join {
		if t := heard[addr]; t.Cluster == id.Cluster {
			native = true
		} else if t.Cluster != 0 {
			foreign = addr
		}
	}
	if foreign != "" && !native {
		return fmt.Errorf("the data directory belongs to cluster %v, but %s is in cluster %v; correct --join, or give an empty --dir",
			id.Cluster, foreign, heard[foreign].Cluster)
	}
	var verdict error
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		switch t := heard[addr]; {
		case t.Cluster != id.Cluster:
		case t.Node == id.Node && t.Running:
			return fmt.Errorf("%w at %s", errTwin, addr)
		case verdict == nil:
			verdict = history.Explain(t.Seen)
			if verdict != nil {
				verdict = fmt.Errorf("%w, by %s", verdict, addr)
			}
		}
	}
	return verdict
}

// hearings collects the testimony of other processes.
func (inc *incarnation) hearings(ctx context.Context, id identity.Identity, retryable map[string]bool) map[string]testimony {
	ctx, cancel := context.WithTimeout(ctx, proofWait)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return inc.dial(ctx, addr) },
	}}
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
		heard  = map[string]testimony{}
	)
	for addr, again := range retryable {
		asking.Go(func() {
			url := fmt.Sprintf("http://%s%s?node=%d", addr, testimonyPath, id.Node)
			t, err := hear(ctx, client, url)
			for err != nil && again && sleep(ctx, proofRetry) {
				t, err = hear(ctx, client, url)
			}
			if err == nil && t.Process != inc.witness.process {
				mu.Lock()
				defer mu.Unlock()
				heard[addr] = t
			}
		})
	}
	asking.Wait()
	return heard
}

func hear(ctx context.Context, client *http.Client, url string) (t testimony, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return t, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return t, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return t, fmt.Errorf("%s: %s", url, resp.Status)
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, 4<<10)).Decode(&t)
	return t, err
}
