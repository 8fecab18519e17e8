// Package garbage deletes the pages that no head leads to. DEL, SET, expiry and the like act on a head alone, and leave those.
//
// A collection's ID is drawn when it is made, and its pages are written together with its head. So a page whose head is
// missing, or has another ID, is dead for good, unless a restore is loading them both. Hence the order for each batch:
//
//  1. See the pages, and watch the first. It must hold a page: a stray is never deleted.
//  2. Read that no restore is unfinished.
//  3. Find the head missing, or of another ID.
//  4. Delete the pages, if the first is untouched. A restore that has begun since step 2 has needed it gone.
package garbage

import (
	"bytes"
	"errors"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// keysAtOnce is how many one scan brings, and so the most that one transaction deletes.
const keysAtOnce = 500

// A Collector does no I/O of its own.
type Collector struct {
	// Do makes a request with wire.Raw, and returns an error unless the answer is OK or No.
	Do func(wire.Request) (wire.Response, error)
	// Restoring reports whether a restore is unfinished, as of some moment during the call.
	Restoring func() (bool, error)
	// Pace is told how many keys a step has passed over and left, and may wait. An error ends the walk.
	Pace func(keys int) error
}

// ErrRestoring ends a walk that has met garbage during a restore.
var ErrRestoring = errors.New("a restore is unfinished")

// Walk deletes the garbage from start up to end, and returns how many pages that was. It passes a live collection with one seek.
func (c Collector) Walk(start, end []byte) (deleted int, _ error) {
	for len(end) == 0 || bytes.Compare(start, end) < 0 {
		scan := wire.Request{Op: wire.Scan, Key: start, End: end, Limit: keysAtOnce, Options: wire.Options{Flags: wire.KeysOnly}}
		page, err := c.Do(scan)
		if err != nil {
			return deleted, err
		}
		left, lastWent := len(page.Pairs), false
		for pairs := page.Pairs; len(pairs) > 0; {
			n := runOf(pairs)
			lastWent, err = c.collect(pairs[:n])
			if err != nil {
				return deleted, err
			} else if lastWent {
				deleted, left = deleted+n, left-n
			}
			pairs = pairs[n:]
		}
		if !lastWent {
			scan.HidePages(&page)
		}
		if err := c.Pace(left); err != nil || len(page.Resume) == 0 {
			return deleted, err
		}
		start = page.Resume
	}
	return deleted, nil
}

// runOf returns how many of the first keys are pages of one collection, or else 1.
func runOf(pairs []wire.Pair) int {
	owner, id, isPage := wire.OwnerOf(pairs[0].Key)
	n := 1
	for ; isPage && n < len(pairs); n++ {
		if other, otherID, _ := wire.OwnerOf(pairs[n].Key); !wire.MayHoldPage(pairs[n].Key) || otherID != id || !bytes.Equal(other, owner) {
			break
		}
	}
	return n
}

// collect deletes such a run if it is garbage.
func (c Collector) collect(pages []wire.Pair) (deleted bool, _ error) {
	first := pages[0].Key
	if !wire.MayHoldPage(first) || wire.IsMessage(first) {
		return false, nil
	} else if dead, err := c.isDead(first); err != nil || !dead { // Most live, and cost only this read.
		return false, err
	}
	watch, err := c.Do(wire.Request{Op: wire.Get, Key: first, Options: wire.Options{Flags: wire.Watch}})
	if err != nil || watch.Code == wire.No || !wire.HoldsPage(first, watch.Value) {
		return false, err
	}
	if restoring, err := c.Restoring(); err != nil {
		return false, err
	} else if restoring {
		return false, ErrRestoring
	}
	if dead, err := c.isDead(first); err != nil || !dead {
		return false, err
	}
	t := wire.Transaction{Conditions: []wire.Condition{{Test: wire.Untouched, Key: first, Number: watch.Number}}}
	for _, page := range pages {
		t.Steps = append(t.Steps, wire.Step{Op: wire.Delete, Key: page.Key})
	}
	resp, err := c.Do(t.Request())
	return err == nil && resp.Code == wire.OK, err
}

// isDead spares the pages of a head that cannot be parsed.
func (c Collector) isDead(page []byte) (bool, error) {
	owner, id, _ := tree.OwnerOf(page)
	resp, err := c.Do(wire.Request{Op: wire.Get, Key: owner})
	if err != nil {
		return false, err
	}
	head, err := tree.ParseHead(resp.Value)
	return err == tree.ErrNoTree || err == nil && head.ID != id, nil
}
