package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// CheckInvariants returns an error if an invariant of the queue or of the journal does not
// hold. It reads from Pebble, on the committer, once the batches so far have been committed.
func (db *DB) CheckInvariants() error {
	var err error
	done := make(chan struct{})
	if s := db.shelves; s != nil { // Pebble has the marker only of the last checkpoint.
		stopped := s.whenSaved(func() { err = errors.Join(db.checkQueue(), db.checkJournal(), db.checkMirror()) })
		return cmp.Or(stopped, err)
	}
	db.queue.then(func() {
		err = errors.Join(db.checkQueue(), db.checkJournal(), db.checkMirror())
		close(done)
	})
	if stopped := db.await(done); stopped != nil {
		return stopped
	}
	return err
}

// checkQueue checks that each batch is in Pebble or in the overlay. The committer is between
// two layers, so none is in both.
func (db *DB) checkQueue() error {
	through := Seq(0)
	switch marker, closer, err := db.pebble.Get(markerKey); {
	case err == nil:
		through = Seq(binary.BigEndian.Uint64(marker) - db.base)
		closer.Close()
	case !errors.Is(err, pebble.ErrNotFound):
		return err
	}
	if db.Durable() > through {
		return fmt.Errorf("batch %d is said to be durable, but Pebble ends at %d", db.Durable(), through)
	}
	q := &db.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	var backlog int64
	for _, l := range *q.overlay.Load() {
		if l.last != 0 && l.last <= through {
			return fmt.Errorf("layer %d ends at batch %d, but what precedes it reaches %d", l.number, l.last, through)
		}
		through, backlog = cmp.Or(l.last, through), backlog+l.bytes
	}
	if written := Seq(q.written.Load()); through != written || backlog != q.backlog.Load() {
		return fmt.Errorf("the overlay ends at batch %d with %d bytes, but the queue counts %d and %d", through, backlog, written, q.backlog.Load())
	}
	return nil
}

// checkJournal checks that the journal in memory is what a restart would find in Pebble.
func (db *DB) checkJournal() error {
	var stored journal
	if _, err := stored.recover(db.pebble); err != nil {
		return err
	}
	if j := &db.committer.journal; j.pages != stored.pages || !bytes.Equal(j.changes, stored.changes) {
		return fmt.Errorf("the journal's %d pages in memory differ from the %d in Pebble", j.pages, stored.pages)
	}
	return nil
}

// checkMirror checks that a mirror which has a stamp is equal to the records. No stage may be committing.
func (db *DB) checkMirror() error {
	c := &db.committer
	stamp, _, err := getCopy(db.pebble, stampKey)
	if err != nil || !c.mirrored {
		return err
	} else if !bytes.Equal(stamp, stampOf(c.batches, c.journal.pages)) {
		return fmt.Errorf("the mirror has the stamp %x after %d batches, with %d pages", stamp, c.batches, c.journal.pages)
	}
	b := db.pebble.NewBatch()
	defer b.Close()
	if err := db.mirrorChanges(b); err != nil || b.Empty() {
		return err
	}
	return fmt.Errorf("the mirror differs from the records in %d keys", b.Count())
}
