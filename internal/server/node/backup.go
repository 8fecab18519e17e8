package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/drover-kv/drover/internal/backup/bucket"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/routing/router"
)

// backupPlaces parses --backup-urls.
func (c Config) backupPlaces() (places []bucket.Location, err error) {
	for _, url := range c.BackupURLs {
		place, err := bucket.Parse(url)
		if err != nil {
			return nil, fmt.Errorf("--backup-urls: %w", err)
		}
		places = append(places, place)
	}
	return places, nil
}

// serveBackups serves the calls of `drover backup` and `drover restore` while the node is ready. A node whose
// disk has stalled thus fails the command's pings, and its work goes to others.
func (inc *incarnation) serveBackups(w http.ResponseWriter, r *http.Request) {
	if err := inc.ready(); err != nil {
		api.WriteError(w, api.Errorf(api.Unavailable, "%s: %v", inc.ports.advertised, err))
		return
	}
	inc.backups.ServeHTTP(w, r)
}

// startBackups lets the node take part in backups and restores.
func (h *storeHost) startBackups() {
	allowed, _ := h.cfg.backupPlaces() // The configuration has been validated.
	h.backups = worker.New(worker.Config{Cluster: h.id.Cluster, Self: h.id.Node, Node: backupNode{h}, Today: h.cfg.Platform.today, Allowed: allowed})
	h.onClose(h.backups.Close)
}

// A backupNode implements worker.Node.
type backupNode struct{ h *storeHost }

func (n backupNode) Locate(key []byte) (ranges.Route, bool) { return n.h.control.RouteOf(key) }

func (n backupNode) Agreed(own clock.Time) clock.Time { return n.h.anyLoop.Agreed(own) }

func (n backupNode) Margin(now clock.Time) time.Duration { return n.h.anyLoop.Margin(now) }

func (n backupNode) PaceOut(ctx context.Context) error { return n.h.snapshots.PaceOut(ctx) }

func (n backupNode) PaceIn(ctx context.Context) error { return n.h.snapshots.PaceIn(ctx) }

// Read bypasses the frontend, so that a backup counts neither in clients' latencies nor as the load
// that slows snapshot pacing.
func (n backupNode) Read(ctx context.Context, req *wire.Request) (wire.Response, error) {
	answer := make(chan wire.Response, 1)
	n.h.Do(func(s *store.Store) { s.Submit(req, func(resp wire.Response) { answer <- resp }) })
	select {
	case resp := <-answer:
		return resp, nil
	case <-ctx.Done():
		return wire.Response{}, ctx.Err()
	}
}

// Hold does not hold for a caller that has gone, since nobody would release the node.
func (n backupNode) Hold(ctx context.Context, limit time.Duration) (*instant.Share, worker.Release, error) {
	holds := make(chan *store.Hold)
	n.h.Do(func(s *store.Store) {
		if ctx.Err() != nil {
			return
		}
		hold := store.NewHold(s, limit)
		go func() {
			select {
			case holds <- hold:
			case <-ctx.Done():
				n.h.Do(func(*store.Store) { hold.Release() })
				hold.Close()
			}
		}()
	})
	select {
	case hold := <-holds:
		return hold.Share, func(ctx context.Context) (instant.Report, error) { return n.release(ctx, hold) }, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

func (n backupNode) release(ctx context.Context, hold *store.Hold) (instant.Report, error) {
	reports := make(chan instant.Report, 1)
	n.h.Do(func(*store.Store) {
		if report, lasted := hold.Release(); lasted {
			reports <- report
		}
		close(reports)
	})
	select {
	case report, lasted := <-reports:
		if !lasted {
			return report, api.Errorf(api.Unavailable, "its hold had ended")
		}
		return report, nil
	case <-ctx.Done():
		return instant.Report{}, ctx.Err()
	}
}

func (n backupNode) NewRouter() *router.Router {
	h := n.h
	return router.New(router.Config{Seeds: []string{h.ports.native.Addr().String()}, TLS: h.cfg.Keys.Dialing(), Dialer: h.cfg.Platform.Dialer, Cluster: h.id.Cluster})
}
