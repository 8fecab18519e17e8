// Package worker does one node's share of a backup or a restore. It reads and writes the backup's
// files, so that the data never passes through the operator's machine.
//
// A Worker remembers only its shares of instants. Every call that names none is safe to repeat, here or on another node.
// Package job makes the calls. They can read and write all keys, and files as the node's user, so whoever
// serves them must admit only admins.
package worker

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/routing/router"
)

// Prefix starts the path of every call.
const Prefix = rpc.Prefix + "v1/backup/"

// The calls. Each is documented at the method of Worker that has its name.
const (
	Ping         rpc.Method[rpc.None, rpc.None]      = "backup/ping"
	Today        rpc.Method[rpc.None, WallClock]     = "backup/today"
	ListFiles    rpc.Method[string, archive.Sizes]   = "backup/list-files"
	ReadFile     rpc.Method[FileRequest, []byte]     = "backup/read-file"
	WriteFile    rpc.Method[FileRequest, rpc.None]   = "backup/write-file"
	RemoveFile   rpc.Method[FileRequest, rpc.None]   = "backup/remove-file"
	CheckPlace   rpc.Method[Place, rpc.None]         = "backup/check-place"
	WritePart    rpc.Method[WriteRequest, Written]   = "backup/write-part"
	CheckPart    rpc.Method[PartRequest, PartResult] = "backup/check-part"
	LoadPart     rpc.Method[PartRequest, PartResult] = "backup/load-part"
	CheckVacancy rpc.Method[rpc.None, Vacancy]       = "backup/check-vacancy"
	SwapRestore  rpc.Method[RestoreChange, rpc.None] = "backup/swap-restore"
	SetGate      rpc.Method[wire.Gate, rpc.None]     = "backup/set-gate"

	FindStrays rpc.Method[archive.Span, Searched] = "backup/find-strays"

	CheckPrefix rpc.Method[api.Key, PrefixVacancy]  = "backup/check-prefix"
	SwapPrefix  rpc.Method[RestoreChange, rpc.None] = "backup/swap-prefix"
	SetFence    rpc.Method[Fence, rpc.None]         = "backup/set-fence"

	Hold           rpc.Method[HoldRequest, rpc.None]     = "backup/hold"
	EndHold        rpc.Method[InstantID, instant.Report] = "backup/end-hold"
	KeepShare      rpc.Method[InstantID, rpc.None]       = "backup/keep-share"
	DropShare      rpc.Method[InstantID, rpc.None]       = "backup/drop-share"
	WriteFromShare rpc.Method[WriteRequest, Written]     = "backup/write-from-share"
)

// Slots is how many parts a node works on at once, for all callers together. Each takes
// archive.MaxFileBytes of memory. With two, one part is read while the other is stored.
const Slots = 2

// A Node is the running node, as a Worker needs it. Any goroutine may call it.
type Node interface {
	// Locate returns the node's idea of the range that holds key.
	Locate(key []byte) (ranges.Route, bool)
	// Read serves a linearizable read from the node's own replica of req.Range, or refuses it as the
	// node would refuse a client. The response may use buf.
	Read(ctx context.Context, req *wire.Request) (wire.Response, error)
	// Hold is store.NewHold. The caller closes the share.
	Hold(ctx context.Context, limit time.Duration) (*instant.Share, Release, error)
	// Agreed converts a reading of the node's clock to the one by which it ages keys.
	Agreed(own clock.Time) clock.Time
	// Margin returns the most that that will ever have gained since now.
	Margin(now clock.Time) time.Duration
	// NewRouter returns a router that may use the system range. The caller closes it.
	NewRouter() *router.Router
	// PaceOut and PaceIn wait until the node may send, or receive, one more flow.ChunkBytes.
	PaceOut(ctx context.Context) error
	PaceIn(ctx context.Context) error
}

// Config connects a Worker to its node.
type Config struct {
	Cluster wire.ClusterID
	Self    ranges.NodeID
	Node    Node
	Today   func() clock.Date // Reads the wall clock.
	// Allowed are the places within which backups may be. If there are none, any place is allowed.
	Allowed []bucket.Location
}

// A Worker serves the calls under Prefix.
type Worker struct {
	cfg    Config
	rpc    *rpc.Node
	slots  chan struct{}
	shares shares
	ctx    context.Context
	stop   context.CancelFunc
}

// New returns a Worker, which costs nothing until it is called.
func New(cfg Config) *Worker {
	w := &Worker{cfg: cfg, rpc: rpc.NewNode(nil), slots: make(chan struct{}, Slots)}
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.shares.byID = map[InstantID]*share{}
	w.rpc.Identify(cfg.Cluster, cfg.Self)
	handle(w, Ping, w.ping)
	handle(w, Today, w.today)
	handle(w, ListFiles, w.listFiles)
	handle(w, ReadFile, w.readFile)
	handle(w, WriteFile, w.writeFile)
	handle(w, RemoveFile, w.removeFile)
	handle(w, CheckPlace, w.checkPlace)
	handle(w, WritePart, w.writePart)
	handle(w, CheckPart, w.checkPart)
	handle(w, LoadPart, w.loadPart)
	handle(w, CheckVacancy, w.checkVacancy)
	handle(w, SwapRestore, w.swapRestore)
	handle(w, SetGate, w.setGate)
	handle(w, SetFence, w.setFence)
	handle(w, CheckPrefix, w.checkPrefix)
	handle(w, SwapPrefix, w.swapPrefix)
	handle(w, FindStrays, w.findStrays)
	handle(w, Hold, w.hold)
	handle(w, EndHold, w.endHold)
	handle(w, KeepShare, w.keepShare)
	handle(w, DropShare, w.dropShare)
	handle(w, WriteFromShare, w.writeFromShare)
	return w
}

// ServeHTTP implements http.Handler.
func (w *Worker) ServeHTTP(out http.ResponseWriter, r *http.Request) { w.rpc.ServeHTTP(out, r) }

// Close cancels all calls. It does not wait for them, since one may be stuck in a network file system.
func (w *Worker) Close() { w.stop() }

// handle serves m until Close. Every failure names the node, and has the code that says whether to try again.
func handle[In, Out any](w *Worker, m rpc.Method[In, Out], f func(context.Context, In) (Out, error)) {
	rpc.Handle(w.rpc, m, func(caller context.Context, in In) (Out, error) {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		defer context.AfterFunc(caller, cancel)()
		out, err := f(ctx, in)
		if err != nil {
			err = api.Errorf(codeOf(ctx, err), "%v: %v", w.cfg.Self, err)
		}
		return out, err
	})
}

func codeOf(ctx context.Context, err error) api.Code {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known.Code
	}
	switch {
	case ctx.Err() != nil, errors.Is(err, bucket.ErrTemporary), errors.Is(err, router.ErrNotApplied), errors.Is(err, router.ErrUnknown):
		return api.Unavailable
	case errors.Is(err, fs.ErrNotExist):
		return api.NotFound
	}
	return api.Refused
}

// ping tells a caller who waits for a long call that the node still serves.
func (w *Worker) ping(ctx context.Context, _ rpc.None) (rpc.None, error) {
	return rpc.None{}, ctx.Err()
}

// A WallClock answers Today.
type WallClock struct {
	Date    clock.Date
	Machine clock.Machine
	Boot    clock.Time `json:",omitempty"` // Its boot clock had passed this by then. Version 0.3.0 leaves it zero.
}

// today reads the node's wall clock.
func (w *Worker) today(context.Context, rpc.None) (WallClock, error) {
	return WallClock{Boot: clock.Now(), Date: w.cfg.Today(), Machine: clock.ThisMachine()}, nil
}

// open returns the bucket at url, if this node may use it.
func (w *Worker) open(url string) (bucket.Bucket, error) {
	place, err := bucket.Parse(url)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	if len(w.cfg.Allowed) > 0 && !slices.ContainsFunc(w.cfg.Allowed, place.Within) {
		return nil, api.Errorf(api.Denied, "%v is not within this node's --backup-urls, %v", place, w.cfg.Allowed)
	}
	return place.Open()
}
