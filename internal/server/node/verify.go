package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/control"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/net/effort"
)

const (
	// verifyTimeout is the longest that a starting store waits for its peers. One
	// that turns up later still checks the store before it listens to it.
	verifyTimeout = 2 * time.Second

	// verifyOthers is how many members a starting store asks that have never been its peers.
	verifyOthers = 16
)

// errTwin is the case of a copied disk whose original is still running.
var errTwin = fmt.Errorf("%w: its store is already running", identity.ErrOutdated)

// verifyDisk asks the other nodes what they have seen of this store. It fails if any has seen
// more than history records, because the disk is then an old copy. See journal/decisions/old-disks.md.
func (inc *incarnation) verifyDisk(ctx context.Context, history identity.History) error {
	id := inc.dir.Identity()
	retryable := map[string]bool{} // Whether each address is worth a second try.
	for _, addr := range control.SomeOf(inc.cfg.Join) {
		retryable[addr] = false
	}
	if id.Addr != "" {
		retryable[id.Addr] = false
	}
	for _, m := range likelyWitnesses(inc.control.MemberList().Members, id.Node, inc.witness.Seen) {
		retryable[m.Addr] = retryable[m.Addr] || mayBeUp(m)
	}
	heard := inc.collectSightings(ctx, id, retryable)
	err := checkSightings(id, history, inc.cfg.Join, heard)
	if errors.Is(err, identity.ErrOutdated) {
		inc.handOnTrusted(ctx, heard)
	}
	return err
}

func mayBeUp(m membership.Member) bool { return !m.Dead && !m.Retired && !m.Removed }

// likelyWitnesses returns every member with which the store has had a link, and some of the rest: an old copy does not
// know of the peers that came later. Those that are left out check the store at the door, and its doubt waits for them.
func likelyWitnesses(members []membership.Member, self ranges.NodeID, seen func(ranges.NodeID) identity.Sighting) (asked []membership.Member) {
	var up, down []membership.Member
	for _, i := range rand.Perm(len(members)) {
		switch m := members[i]; {
		case m.ID == self:
		case seen(m.ID).Boot != 0:
			asked = append(asked, m)
		case mayBeUp(m):
			up = append(up, m)
		default:
			down = append(down, m)
		}
	}
	others := append(up, down...)
	return append(asked, others[:min(len(others), verifyOthers)]...)
}

// checkSightings compares the report from each address with the store's own identity and history.
func checkSightings(id identity.Identity, history identity.History, join []string, heard map[string]sightingReport) error {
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
		return fmt.Errorf("the data directory belongs to cluster %v, but %s is in cluster %v; correct --join, "+
			"or stop that node if it was bootstrapped by mistake. This directory may have the only copy of some keys",
			id.Cluster, foreign, heard[foreign].Cluster)
	}
	// A binary that is too old must leave the directory as it is, whatever else is wrong with that.
	for _, t := range heard {
		if err := t.ClusterVersion.Admit(version.Binary); err != nil && t.Cluster == id.Cluster {
			return err
		}
	}
	var verdict error
	for _, addr := range slices.Sorted(maps.Keys(heard)) {
		switch t := heard[addr]; {
		case t.Cluster != id.Cluster:
		case t.Node == id.Node && t.Running:
			return fmt.Errorf("%w at %s", errTwin, addr)
		case t.Barred:
			verdict = fmt.Errorf("%w, says %s", errBarred, addr)
		case verdict == nil:
			verdict = history.Explain(t.Seen)
			if verdict != nil {
				verdict = fmt.Errorf("%w, by %s", verdict, addr)
			}
		}
	}
	return verdict
}

// collectSightings asks each address for its sightingReport, and returns those that came in time
// from other processes.
func (inc *incarnation) collectSightings(ctx context.Context, id identity.Identity, retryable map[string]bool) map[string]sightingReport {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	client := &http.Client{Transport: inc.control.Transport()}
	var (
		mu     sync.Mutex
		asking sync.WaitGroup
		heard  = map[string]sightingReport{}
	)
	// When a whole cluster restarts, most first tries fail. So the more there are, the fewer repeats each gets.
	leastPause := verifyTimeout / 2 * time.Duration(min(len(retryable), 2*verifyOthers)) / (2 * verifyOthers)
	for addr, again := range retryable {
		asking.Go(func() {
			url := fmt.Sprintf("http://%s%s?node=%d", addr, sightingPath, id.Node)
			t, err := fetchSighting(ctx, client, url)
			for failures := 1; err != nil && again && clock.Sleep(ctx, max(effort.Pause(failures), leastPause)); failures++ {
				t, err = fetchSighting(ctx, client, url)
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

func fetchSighting(ctx context.Context, client *http.Client, url string) (t sightingReport, err error) {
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
	err = json.NewDecoder(io.LimitReader(resp.Body, maxNotesBytes)).Decode(&t)
	return t, err
}
