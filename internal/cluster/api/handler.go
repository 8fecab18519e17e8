package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// Prefix starts the path of every operation.
const Prefix = "/api/"

// maxRequestBytes leaves room for a split at a million ordinary keys.
const maxRequestBytes = 64 << 20

type (
	splitRequest struct {
		Keys []Key `json:"keys"`
	}
	cancelRequest struct {
		Range ranges.RangeID `json:"range"`
	}
	pauseRequest struct {
		Paused bool `json:"paused"`
	}
)

// Handler serves c under Prefix. It checks no one's rights: GET only reads and
// POST may change the cluster, and whoever mounts it must guard them so. Split,
// Move and Verify may take minutes, so the server needs no write timeout.
func Handler(c Cluster) http.Handler {
	mux := http.NewServeMux()
	serveGet(mux, "status", withoutQuery(c.Status))
	serveGet(mux, "timeline", withoutQuery(c.Timeline))
	serveGet(mux, "moves", withoutQuery(c.Moves))
	serveGet(mux, "top", withoutQuery(c.Top))
	serveGet(mux, "settings", withoutQuery(c.Settings))
	serveGet(mux, "grants", withoutQuery(c.Grants))
	serveGet(mux, "upgrade", withoutQuery(c.Upgrade))
	serveGet(mux, "ranges", func(ctx context.Context, q query) ([]Range, error) {
		pick := RangeQuery{ID: ranges.RangeID(q.numbers["id"]), Unavailable: q.Get("unavailable") == "true", Limit: int(q.numbers["limit"])}
		if q.Has("key") {
			pick.Key = new(Key(q.Get("key")))
		}
		if q.Has("from") {
			pick.From = new(Key(q.Get("from")))
		}
		return c.Ranges(ctx, pick)
	})
	serveGet(mux, "heat", func(ctx context.Context, q query) ([]Band, error) {
		return c.Heat(ctx, int(q.numbers["bands"]))
	})
	serveGet(mux, "events", func(ctx context.Context, q query) ([]Event, error) {
		n := q.numbers
		return c.Events(ctx, EventQuery{Range: ranges.RangeID(n["range"]), Node: ranges.NodeID(n["node"]), Limit: int(n["limit"])})
	})

	servePost(mux, "init", func(ctx context.Context, _ struct{}) (InitResult, error) { return c.Init(ctx) })
	servePost(mux, "verify", func(ctx context.Context, _ struct{}) (Verification, error) { return c.Verify(ctx) })
	servePost(mux, "split", func(ctx context.Context, r splitRequest) (SplitResult, error) { return c.Split(ctx, r.Keys) })
	servePost(mux, "recover", c.Recover)
	servePost(mux, "trust", c.Trust)
	serveChange(mux, "move", c.Move)
	servePost(mux, "grants", c.Grant)
	serveChange(mux, "drain", c.Drain)
	serveChange(mux, "moves/cancel", func(ctx context.Context, r cancelRequest) error { return c.CancelMove(ctx, r.Range) })
	serveChange(mux, "moves/pause", func(ctx context.Context, r pauseRequest) error { return c.PauseMoves(ctx, r.Paused) })
	servePost(mux, "settings", func(ctx context.Context, s Setting) (Announced, error) { return c.Set(ctx, s.Name, s.Value) })
	servePost(mux, "upgrade/finish", func(ctx context.Context, _ struct{}) (finishResult, error) {
		reached, err := c.FinishUpgrade(ctx)
		return finishResult{reached}, err
	})
	mux.HandleFunc(Prefix, func(w http.ResponseWriter, r *http.Request) {
		WriteError(w, Errorf(NotFound, "this node runs version %v, which has no %s %s: see `drover upgrade`", version.Binary, r.Method, r.URL.Path))
	})
	return mux
}

// A query is a URL's parameters, with the numeric ones parsed.
type query struct {
	url.Values
	numbers map[string]uint64
}

func parseQuery(values url.Values) (query, error) {
	q := query{Values: values, numbers: map[string]uint64{}}
	for _, name := range []string{"id", "bands", "range", "node", "limit", "after"} {
		if text := values.Get(name); text != "" {
			n, err := strconv.ParseUint(text, 10, 63)
			if err != nil {
				return q, Errorf(Invalid, "%s must be a number, not %q", name, text)
			}
			q.numbers[name] = n
		}
	}
	return q, nil
}

func withoutQuery[T any](op func(context.Context) (T, error)) func(context.Context, query) (T, error) {
	return func(ctx context.Context, _ query) (T, error) { return op(ctx) }
}

func serveGet[T any](mux *http.ServeMux, path string, op func(context.Context, query) (T, error)) {
	mux.HandleFunc("GET "+Prefix+path, func(w http.ResponseWriter, r *http.Request) {
		var out T
		q, err := parseQuery(r.URL.Query())
		if err == nil {
			out, err = op(r.Context(), q)
		}
		answer(w, out, err)
	})
}

func servePost[In, Out any](mux *http.ServeMux, path string, op func(context.Context, In) (Out, error)) {
	mux.HandleFunc("POST "+Prefix+path, func(w http.ResponseWriter, r *http.Request) {
		var in In
		body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		body.DisallowUnknownFields() // To ignore a newer version's option would be to make another change than was asked for.
		if err := body.Decode(&in); err != nil {
			WriteError(w, Errorf(Invalid, "the request is not the JSON that %s takes in version %v: %v", r.URL.Path, version.Binary, err))
			return
		}
		ctx := r.Context()
		if q, err := parseQuery(r.URL.Query()); err != nil {
			WriteError(w, err)
			return
		} else if after, given := q.numbers["after"]; given {
			ctx = WithAfter(ctx, after)
		}
		out, err := op(ctx, in)
		answer(w, out, err)
	})
}

func serveChange[In any](mux *http.ServeMux, path string, op func(context.Context, In) error) {
	servePost(mux, path, func(ctx context.Context, in In) (struct{}, error) { return struct{}{}, op(ctx, in) })
}

func answer(w http.ResponseWriter, out any, err error) {
	if err != nil {
		WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(out) // The caller has gone.
}

var statusOf = map[Code]int{
	Invalid:         http.StatusBadRequest,
	NotFound:        http.StatusNotFound,
	Refused:         http.StatusConflict,
	Overtaken:       http.StatusPreconditionFailed,
	Denied:          http.StatusForbidden,
	NotBootstrapped: http.StatusServiceUnavailable,
	Unavailable:     http.StatusServiceUnavailable,
}

// WriteError answers with err, in the form that ReadError reads.
func WriteError(w http.ResponseWriter, err error) {
	e := Error{Code: CodeOf(err), Message: err.Error()}
	status, known := statusOf[e.Code]
	if !known {
		status = http.StatusInternalServerError
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(e) // The caller has gone.
}
