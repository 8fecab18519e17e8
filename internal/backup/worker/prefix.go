package worker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// A Selection is the keys of a backup that go into a cluster that serves. Each is written only if it is absent.
//
// A collection appears whole or not at all. It gets a new ID, so that it shares no page with a live one. A first pass writes
// its pages and a ticket. A second trades the ticket for the head, which thus appears once however often a part is loaded.
// TestAPrefixIsRestoredBesideCollections checks that. Any other key is written once too: see loader.sendOnce.
// Behind a fence no client can delete a key, so neither is needed.
type Selection struct {
	Prefix api.Key   `json:"prefix"`
	Into   api.Key   `json:"into"` // Takes the place of Prefix.
	Copy   tree.Copy `json:"copy"`
	Heads  bool      `json:"heads,omitempty"` // This is the second pass.
}

func (s *Selection) String() string {
	if s.Into == s.Prefix {
		return fmt.Sprintf("--prefix %q", s.Prefix)
	}
	return fmt.Sprintf("--prefix %q --into %q", s.Prefix, s.Into)
}

// recordKey returns where the system range has the record of the restore. A nil Selection is a whole backup.
func (s *Selection) recordKey() string {
	if s == nil {
		return api.RestoreKey
	}
	return api.PrefixRestoreKey
}

// place returns the key that one of the backup gets, or nil if it is not selected. A page goes with its head.
func (s *Selection) place(r archive.Record) (placed []byte, isPage bool) {
	key, name, isPage := r.Key, r.Key, wire.HoldsPage(r.Key, r.Value)
	if isPage {
		name, _, _ = wire.OwnerOf(key)
	}
	if !bytes.HasPrefix(name, []byte(s.Prefix)) || wire.IsMessage(key) {
		return nil, false
	}
	return append([]byte(s.Into), key[len(s.Prefix):]...), isPage
}

// survey adds a record to the result of a check.
func (s *Selection) survey(r archive.Record, found *PartResult) error {
	if s == nil {
		found.Survey.Add(r)
		return nil
	}
	key, isPage := s.place(r)
	if key != nil {
		found.Survey.Add(r)
	}
	if key == nil || isPage {
		return nil
	}
	found.Keys++
	if wire.CheckName(key) != nil && (wire.IsHead(r.Value) || wire.HoldsPage(key, r.Value) || !wire.IsPage(r.Key)) {
		return api.Errorf(api.Invalid, "the key %.40q would get a form that is reserved for the pages of collections: give another --into", r.Key)
	}
	longest := wire.MaxKeyBytes
	if wire.IsHead(r.Value) {
		_, ticket := s.Copy.Head(key, r.Value)
		longest, found.Paged = tree.MaxNameBytes, found.Paged || ticket != nil
	}
	if len(key) > longest {
		return api.Errorf(api.Invalid, "the key %.40q would have %d bytes, which is over its limit of %d: give a shorter --into", r.Key, len(key), longest)
	}
	return nil
}

// putOf returns what this pass writes for a record, or nil.
func (s *Selection) putOf(r archive.Record, fenced bool) *put {
	if wire.IsMessage(r.Key) { // The log of messages speaks of its own cluster's ranges.
		return nil
	} else if s == nil {
		return &put{req: wire.Request{Op: wire.Put, Key: bytes.Clone(r.Key), Value: bytes.Clone(r.Value)}, ttl: r.TTL, hidden: true}
	}
	key, isPage := s.place(r)
	if key == nil || isPage && (s.Heads || len(key) > wire.MaxKeyBytes) { // A page that is too long is garbage, or the check would have refused its head.
		return nil
	} else if isPage {
		return &put{req: wire.Request{Op: wire.PutIfAbsent, Key: s.Copy.Page(key), Value: bytes.Clone(r.Value)}, hidden: true}
	}
	head, ticket := s.Copy.Head(key, r.Value)
	switch {
	case ticket != nil && s.Heads && fenced:
	case ticket != nil && fenced:
		return nil
	case ticket != nil && s.Heads:
		return &put{req: wire.Request{Op: wire.PutIfAbsent, Key: key, Value: head}, ttl: r.TTL, ticket: ticket}
	case ticket != nil:
		return &put{req: wire.Request{Op: wire.PutIfAbsent, Key: ticket}, hidden: true}
	case s.Heads:
		return nil
	case wire.IsHead(r.Value): // A client may have grown and deleted the one of an earlier try, whose pages are then still there.
		head, _ = tree.Copy(rand.Uint64()).Head(key, r.Value)
	}
	return &put{req: wire.Request{Op: wire.PutIfAbsent, Key: key, Value: head}, ttl: r.TTL}
}

// A PrefixVacancy says whether a cluster can take a Selection.
type PrefixVacancy struct {
	Vacancy         // Of the prefix.
	Whole   Restore // The record of the latest restore of a whole backup.
}

// checkPrefix is checkVacancy for the keys that begin with into, if that is not empty. Pages that have lost their heads do not count.
func (w *Worker) checkPrefix(ctx context.Context, into api.Key) (v PrefixVacancy, err error) {
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	v.Whole, _, err = readRestore(ctx, db, api.RestoreKey)
	if err != nil {
		return v, err
	}
	v.Vacancy, err = readVacancy(ctx, db, api.PrefixRestoreKey)
	if err != nil || into == "" || v.Whole.Backup != "" {
		return v, err
	}
	span := ranges.Prefixed(string(into))
	req := wire.Request{Op: wire.Scan, Key: []byte(span.Start), End: []byte(span.End), Options: wire.Options{Flags: wire.KeysOnly}}
	for {
		page, err := settled(db.Do(ctx, req))
		if len(page.Pairs) > 0 {
			v.Key = new(api.Key(page.Pairs[0].Key))
		}
		if err != nil || v.Key != nil || len(page.Resume) == 0 {
			return v, err
		}
		req.Key = page.Resume
	}
}

// swapPrefix is swapRestore for the record of a Selection.
func (w *Worker) swapPrefix(ctx context.Context, change RestoreChange) (rpc.None, error) {
	err := w.swapRecord(ctx, api.PrefixRestoreKey, change)
	if err == nil && change.New.Backup == "" && change.Old.Gate == 0 && change.Old.Selection != nil {
		_ = w.dropReceipts(ctx, change.Old.Selection) // Any that are left are garbage.
	}
	return rpc.None{}, err
}

// receipt returns the key that says that a batch has been written. It counts as a page of a collection that does not exist.
func (s *Selection) receipt(batch uint64) []byte {
	owner := []byte(s.Into[:min(len(s.Into), tree.MaxNameBytes-8)])
	return wire.PageKey(binary.BigEndian.AppendUint64(owner, uint64(s.Copy)), batch, 0)
}

// dropReceipts is for a Selection of which no write can still apply.
func (w *Worker) dropReceipts(ctx context.Context, s *Selection) error {
	ctx, cancel := context.WithTimeout(ctx, systemTimeout)
	defer cancel()
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	scan := wire.Request{Op: wire.Scan, Key: s.receipt(0), End: append(s.receipt(math.MaxUint64), 0), Limit: batchKeys, Options: wire.Options{Flags: wire.Raw}}
	for len(scan.Key) > 0 {
		page, err := settled(db.Do(ctx, scan))
		var drop wire.Transaction
		for _, pair := range page.Pairs {
			drop.Steps = append(drop.Steps, wire.Step{Op: wire.Delete, Key: pair.Key})
		}
		if len(drop.Steps) > 0 {
			req := drop.Request()
			req.Options.Flags |= wire.Raw
			_, err = settled(db.Do(ctx, req))
		}
		if err != nil {
			return err
		}
		scan.Key = page.Resume
	}
	return nil
}

// findPresent notes the records of a part whose keys the cluster has. A restore looks at all parts before it loads any,
// so no key that a client deletes while it loads comes back for that reason.
func (w *Worker) findPresent(ctx context.Context, req PartRequest, content []byte, result *PartResult) error {
	const keysAtOnce = 1000
	db := w.cfg.Node.NewRouter()
	defer db.Close()
	scan := wire.Request{Op: wire.Scan, End: []byte(ranges.Prefixed(string(req.Selection.Into)).End), Limit: keysAtOnce, Options: wire.Options{Flags: wire.KeysOnly}}
	var page wire.Response
	place, pace := -1, pacer{ctx: ctx, wait: w.cfg.Node.PaceIn}
	return req.Part.Read(content, func(r archive.Record) (err error) {
		place++
		key, isPage := req.Selection.place(r)
		if key == nil || isPage {
			return nil
		} else if scan.Key == nil || len(page.Resume) > 0 && bytes.Compare(key, page.Resume) >= 0 {
			scan.Key = key
			page, err = settled(db.Do(ctx, scan))
		}
		if _, found := slices.BinarySearchFunc(page.Pairs, key, func(p wire.Pair, key []byte) int { return bytes.Compare(p.Key, key) }); err != nil || !found {
			return err
		}
		result.Present.Set(place)
		if !req.Recovered || !wire.IsHead(r.Value) {
			return nil
		}
		torn, err := isTorn(ctx, db, key, &pace)
		if torn {
			result.KeptTorn.Add(One(key))
		}
		return err
	})
}

// isTorn reports whether a collection that serves lacks pages, or has some of another time. It cannot tell of one that keeps changing.
func isTorn(ctx context.Context, db *router.Router, key []byte, pace *pacer) (bool, error) {
	const tries = 3
	raw, last := wire.Options{Flags: wire.Raw | wire.ForRestore}, []byte(nil)
	for try := 0; ; try++ {
		head, err := settled(db.Do(ctx, wire.Request{Op: wire.Get, Key: key, Options: raw}))
		_, id, balance := tree.Weigh(key, head.Value)
		if err != nil || balance == 0 {
			return false, err
		} else if same := bytes.Equal(head.Value, last); same || try == tries {
			return same, nil
		}
		scan := wire.Request{Op: wire.Scan, Key: wire.PageKey(key, uint64(id), 1), End: wire.PageKey(key, uint64(id), math.MaxUint64), Options: raw}
		for len(scan.Key) > 0 && err == nil {
			var page wire.Response
			page, err = settled(db.Do(ctx, scan))
			for _, pair := range page.Pairs {
				_, _, more := tree.Weigh(pair.Key, pair.Value)
				balance += more
			}
			scan.Key, err = page.Resume, cmp.Or(err, pace.pay(page.Size()))
		}
		if err != nil || balance == 0 {
			return false, err
		}
		last = head.Value
	}
}
