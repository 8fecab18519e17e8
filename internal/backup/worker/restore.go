package worker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/routing/router"
)

// systemTimeout bounds one request to the system range.
const systemTimeout = 5 * time.Second

// A Restore is the record of the latest restore, kept under api.RestoreKey. It is zero until the first begins, and
// never has the same value twice. So a change that the network has held up cannot apply once another has.
type Restore struct {
	// Backup is empty unless the restore is unfinished.
	Backup archive.ID `json:"backup"`
	// Run identifies the command that owns the restore. A command that resumes it takes it over.
	Run uint64 `json:"run"`
	// Loaded has a bit for each part that is in the cluster, by its place in the index. See Has.
	Loaded Bits `json:"loaded"`
	// Complete says that all parts are loaded, so that nothing more may be written.
	Complete bool `json:"complete"`
	// Recovery is the cluster's latest when the run began. A later one may have lost keys that were loaded, so the run ends there.
	Recovery ranges.Recovery `json:"recovery,omitempty"`
	// Uncertain is set by a recovery that rebuilds the system range. The restore may have ended, so the cluster's keys may be clients'.
	Uncertain bool `json:"in_doubt,omitempty"`
	// Gate is recorded before any range is sent it, and never falls. It is zero if a version without gates made the record.
	Gate wire.Gate `json:"gate,omitempty"`
	// Unproven says that the cluster has yet to be found empty behind the closed gate. Any keys are its clients'.
	// With a Selection it says that the target did not have to be empty, so that no other run may go on.
	Unproven bool `json:"unproven,omitempty"`

	// Selection is set if only a prefix is restored. Such a record is kept under api.PrefixRestoreKey, and its gate is only for the prefix.
	// It has none if its keys are added to others.
	Selection *Selection `json:"selection,omitempty"`
	// Unpaged is the Loaded with which its second pass begins.
	Unpaged Bits `json:"unpaged,omitempty"`
}

// Opening reports whether clients are being let in again. Nothing may be loaded any more.
func (r Restore) Opening() bool { return r.Backup != "" && r.Gate != 0 && !r.Gate.Closed() }

// Has reports whether a part has been loaded.
func (r Restore) Has(part int) bool { return r.Loaded.Has(part) }

// With returns a copy of r in which the parts have been loaded too.
func (r Restore) With(parts []int) Restore {
	r.Loaded = bytes.Clone(r.Loaded)
	for _, part := range parts {
		r.Loaded.Set(part)
	}
	return r
}

// Bits are a set of places in a list.
type Bits []byte

// Has reports whether a place is in the set.
func (b Bits) Has(place int) bool { return place/8 < len(b) && b[place/8]&(1<<(place%8)) != 0 }

// Set adds a place.
func (b *Bits) Set(place int) {
	*b = append(*b, make([]byte, max(0, place/8+1-len(*b)))...)
	(*b)[place/8] |= 1 << (place % 8)
}

// Equal reports whether two records are the same.
func (r Restore) Equal(other Restore) bool { return bytes.Equal(r.encode(), other.encode()) }

func (r Restore) encode() []byte {
	if r.Backup == "" && r.Run == 0 {
		return nil
	}
	encoded, _ := json.Marshal(r) // These types cannot fail.
	return encoded
}

// readRestore also returns the record as it is stored, which is nil if the system range lacks the key.
func readRestore(ctx context.Context, db *router.Router, key string) (r Restore, stored []byte, err error) {
	resp, err := onSystemRange(ctx, db, key, wire.Request{Op: wire.Get})
	if err == nil && len(resp.Value) > 0 {
		err = json.Unmarshal(resp.Value, &r)
	}
	if resp.Code == wire.OK {
		stored = append([]byte{}, resp.Value...)
	}
	return r, stored, err
}

// readMembers returns the member list. It has the number of the latest recovery before any range that this rebuilds can serve.
func readMembers(ctx context.Context, db *router.Router) (*membership.List, error) {
	resp, err := onSystemRange(ctx, db, coordinator.MemberListKey, wire.Request{Op: wire.Get})
	if err != nil || resp.Code == wire.No {
		return new(membership.List), err
	}
	return membership.Decode(resp.Value)
}

func onSystemRange(ctx context.Context, db *router.Router, key string, req wire.Request) (wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, systemTimeout)
	defer cancel()
	req.Range, req.Key = ranges.SystemRange, []byte(key)
	return settled(db.Do(ctx, req))
}

// settled turns every answer but OK and No into an error.
func settled(resp wire.Response, err error) (wire.Response, error) {
	if err == nil && resp.Code != wire.OK && resp.Code != wire.No {
		err = errors.New(resp.Detail)
	}
	return resp, err
}

// A Vacancy says whether a cluster can take a restore.
type Vacancy struct {
	Key      *api.Key // One that the cluster holds; nil if it is empty.
	Restore  Restore
	Recovery ranges.Recovery // The latest.
}

// readVacancy looks for no key.
func readVacancy(ctx context.Context, db *router.Router, recordKey string) (v Vacancy, err error) {
	v.Restore, _, err = readRestore(ctx, db, recordKey)
	if err != nil {
		return v, err
	}
	list, err := readMembers(ctx, db)
	if err != nil {
		return v, err
	}
	v.Recovery = list.Bar.Recovery
	return v, nil
}

// checkVacancy looks for a key and for an unfinished restore.
func (w *Worker) checkVacancy(ctx context.Context, _ rpc.None) (v Vacancy, err error) {
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	v, err = readVacancy(ctx, db, api.RestoreKey)
	req := wire.Request{Op: wire.Scan, Limit: 1, Options: wire.Options{Flags: wire.ForRestore}}
	for err == nil {
		var page wire.Response
		page, err = settled(db.Do(ctx, req))
		if len(page.Pairs) > 0 && wire.IsMessage(page.Pairs[0].Key) { // Nobody can delete those.
			req.HidePages(&page)
		}
		if len(page.Pairs) > 0 {
			v.Key = new(api.Key(page.Pairs[0].Key))
		}
		if v.Key != nil || len(page.Resume) == 0 {
			break
		}
		req.Key = page.Resume
	}
	return v, err
}

// A RestoreChange replaces the record of a restore.
type RestoreChange struct{ Old, New Restore }

// ErrTakenOver stops a run whose record another has changed.
var ErrTakenOver = api.Errorf(api.Refused, "another `drover restore` has taken over, or is under way; run only one at a time")

var errNoGate = api.Errorf(api.Refused, "this `drover restore` would not keep clients out meanwhile; run that of version %v or later", version.OldestClient)

// ErrRecovered stops a run that began before the latest recovery.
var ErrRecovered = api.Errorf(api.Refused, "`drover recover` has run meanwhile, and may have lost keys that were loaded")

// ErrUncertain refuses to go on with a restore that is Uncertain.
var ErrUncertain = api.Errorf(api.Refused, "`drover recover` has rebuilt the system range, and could not tell whether the restore had ended, "+
	"so going on might overwrite what clients have written; unless it had succeeded, restore into a new cluster")

// ErrEnded stops a run whose restore cannot be resumed.
var ErrEnded = api.Errorf(api.Refused, "another `drover restore` has taken over, and has finished or dismissed the restore")

// whyChanged explains to a run why r is not the record that it has left.
func (r Restore) whyChanged() error {
	switch {
	case r.Uncertain:
		return ErrUncertain
	case r.Backup == "" || r.Opening():
		return ErrEnded
	}
	return ErrTakenOver
}

// swapRestore makes the change if the record is still the old one, and no recovery has followed the new one's. It succeeds if the record already is the new one.
func (w *Worker) swapRestore(ctx context.Context, change RestoreChange) (rpc.None, error) {
	return rpc.None{}, w.swapRecord(ctx, api.RestoreKey, change)
}

func (w *Worker) swapRecord(ctx context.Context, key string, change RestoreChange) error {
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	for {
		current, stored, err := readRestore(ctx, db, key)
		req := wire.Request{Op: wire.CompareAndSet, Expected: stored, Value: change.New.encode()}
		switch {
		case err != nil || current.Equal(change.New):
			return err
		case !current.Equal(change.Old):
			return current.whyChanged()
		case stored == nil:
			req.Op = wire.PutIfAbsent
		}
		switch list, err := readMembers(ctx, db); {
		case err != nil || list.Bar.Recovery != change.New.Recovery:
			return cmp.Or[error](err, ErrRecovered)
		case change.New.Backup != "" && change.New.Gate == 0 && key == api.RestoreKey:
			return errNoGate
		}
		if resp, err := onSystemRange(ctx, db, key, req); err != nil || resp.Code == wire.OK {
			return err
		}
		if !clock.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}

// A PartRequest names a part to check or to load.
type PartRequest struct {
	URL  string
	Part archive.Part
	Run  uint64        // For LoadPart: that of the Restore.
	Age  time.Duration `json:",omitempty"` // For LoadPart: at least this has passed since the part's date.

	// Age held when the boot clock of Machine showed Since. A command of 0.3.0 sends neither.
	Machine clock.Machine `json:",omitempty"`
	Since   clock.Time    `json:",omitempty"`

	Selection *Selection `json:",omitempty"` // That of the Restore.
	Fenced    bool       `json:",omitempty"` // That has a gate.
	Looks     bool       `json:",omitempty"` // For CheckPart of a Selection: its target has keys, so find which.
	Recovered bool       `json:",omitempty"` // With Looks: a recovery may have torn those that are collections.
	Present   Bits       `json:",omitempty"` // For LoadPart: what CheckPart has found. Those records are left out.
}

// AgedAt returns a time on this machine's clock at which Age held.
func (r PartRequest) AgedAt() clock.Time {
	if r.Since == 0 || r.Machine == 0 || r.Machine != clock.ThisMachine() {
		return clock.Now()
	}
	return min(r.Since, clock.Now())
}

// A PartResult answers a PartRequest.
type PartResult struct {
	Expired int64 `json:",omitempty"` // Keys that LoadPart has left out, since their deadlines had passed.

	Survey *Survey `json:",omitempty"` // From CheckPart of version 0.6.0 or later.

	// The rest is only of a Selection. A collection counts as one key.
	Keys     int64 `json:",omitempty"` // That CheckPart has found, or LoadPart has written.
	Kept     int64 `json:",omitempty"` // That LoadPart has found in the cluster.
	Paged    bool  `json:",omitempty"` // CheckPart has found work for the second pass.
	Present  Bits  `json:",omitempty"` // The records whose keys CheckPart has found in the cluster.
	KeptTorn Some  `json:",omitzero"`  // Those of them that are torn collections.
	// Unsure says that LoadPart has sent a write again whose first try may yet apply.
	Unsure bool `json:",omitempty"`
}

// Add adds the counts of another part.
func (r *PartResult) Add(more PartResult) {
	r.Expired, r.Keys, r.Kept = r.Expired+more.Expired, r.Keys+more.Keys, r.Kept+more.Kept
	r.Unsure = r.Unsure || more.Unsure
	r.KeptTorn.Add(more.KeptTorn)
}

// checkPart reads a whole part, and fails if anything is wrong with it.
func (w *Worker) checkPart(ctx context.Context, req PartRequest) (found PartResult, err error) {
	err = w.withPart(ctx, req, func(content []byte) error {
		found, err = Examine(req.Part, content, req.Selection)
		if err == nil && req.Looks {
			err = w.findPresent(ctx, req, content, &found)
		}
		return err
	})
	return found, err
}

// Examine is the work of CheckPart.
func Examine(part archive.Part, content []byte, only *Selection) (PartResult, error) {
	found := PartResult{Survey: new(Survey)}
	err := part.Read(content, func(r archive.Record) error { return only.survey(r, &found) })
	found.Survey.Close(part.Spans)
	return found, err
}

// loadPart puts the keys of a part into the cluster, but for those that have expired.
func (w *Worker) loadPart(ctx context.Context, req PartRequest) (PartResult, error) {
	l := newLoader(req, w.cfg.Node.Agreed)
	l.margin = w.cfg.Node.Margin(req.AgedAt())
	err := w.withPart(ctx, req, func(content []byte) error {
		l.db = w.cfg.Node.NewRouter()
		defer l.db.Close()
		if err := req.Part.Read(content, func(r archive.Record) error { return l.add(ctx, r) }); err != nil {
			return err
		}
		return l.flush(ctx)
	})
	return PartResult{Expired: l.expired, Keys: l.written, Kept: l.kept, Unsure: l.unsure}, err
}

func (w *Worker) withPart(ctx context.Context, req PartRequest, use func(content []byte) error) error {
	return w.inSlot(ctx, func(content *bytes.Buffer) error {
		if err := w.fetch(ctx, req.URL, req.Part.Name, content, w.cfg.Node.PaceIn); err != nil {
			return err
		}
		return use(content.Bytes())
	})
}
