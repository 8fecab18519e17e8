package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// This file makes shelves durable: all that has been written, by a checkpoint, or some stages alone.

// heldRecords are changes of records that Pebble has yet to get. A view may share their bytes, so those are only appended to.
type heldRecords struct {
	last    Seq    // The last batch among them, or zero.
	changes []byte // As the journal keeps them.
	dropped []Home
}

func (h *heldRecords) add(l *layer) {
	h.last, h.changes = l.last, append(h.changes, l.page...)
	for _, d := range l.dropped() {
		h.dropped = append(h.dropped, d.home)
	}
}

// thin keeps only the drops, and after them the last change of each record.
func (h *heldRecords) thin() {
	latest := (&journal{changes: h.changes}).latest()
	h.changes = make([]byte, 0, len(h.changes))
	for _, home := range h.dropped {
		h.changes = appendChange(h.changes, &Op{Kind: Drop, Home: home})
	}
	for i := range latest {
		h.changes = appendChange(h.changes, &latest[i])
	}
}

// keepCheckpoints takes those that nobody has asked for: after enough writes, and so that the room of folded and dropped data comes back.
func (s *shelves) keepCheckpoints() {
	const waitForAShelf = time.Millisecond // Some fifty times what it costs a checkpoint.
	db := s.db
	looks := time.NewTicker(roomCheckGap)
	defer looks.Stop()
	var written int64 // At the last look.
	for tidyAt := time.Now(); db.Err() == nil; {
		select {
		case <-db.stopped:
			return
		case <-s.checkpointDue:
		case <-looks.C:
			now := db.committer.bytes.Load()
			s.quiet.Store(float64(now-written) < quietBytesPerS*roomCheckGap.Seconds())
			written = now
			s.setMood()
			stats := s.noteSize()
			if stats.RetiredBytes == 0 {
				tidyAt = time.Now()
			}
			if time.Since(tidyAt) < roomCheckGap+time.Duration(stats.Shelves)*waitForAShelf {
				continue
			}
		}
		_ = s.checkpoint(nil) // It fails only when the DB has stopped.
		tidyAt = time.Now()
		select {
		case <-s.checkpointDue: // That was for the same reason. If not, it is raised again.
		default:
		}
		if s.store.Stats().WantsCheckpoint {
			s.checkpointDue.Raise()
		}
	}
}

// whenSaved runs f when Pebble has the records of all batches so far, and nobody else writes to it.
func (s *shelves) whenSaved(f func()) error {
	if s.db.queue.written.Load() > s.db.durable.Load() {
		return s.checkpoint(f)
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	if s.db.Err() == nil {
		f()
	}
	return s.db.Err()
}

// checkpoint returns when all the batches so far are durable. The committer only spills for it, and goes on during the syncs.
func (s *shelves) checkpoint(then func()) error {
	db := s.db
	s.saving.Lock()
	defer s.saving.Unlock()
	var (
		cp      *shelf.Checkpoint
		held    heldRecords
		highest Space
	)
	// The committer does not wait for room, since views wait for the committer.
	err := s.insist(func() error {
		var err error
		begun := make(chan struct{})
		db.queue.then(func() {
			defer close(begun)
			cp, err = s.store.Checkpoint()
			if err == nil {
				held, highest = s.held, s.highest
				s.held, s.unsaved = heldRecords{}, 0
				s.onTheirWay.Store(new(held.changes))
			}
		})
		if stopped := db.await(begun); stopped != nil {
			return stopped
		}
		return err
	})
	if err != nil {
		return cmp.Or(db.Err(), s.fail(fmt.Errorf("checkpoint: %w", err)))
	}
	held.thin()
	if err := cp.Commit(func(changes []shelf.Write) error { return s.save(changes, held, highest) }); err != nil {
		return s.fail(err)
	}
	s.onTheirWay.Store(nil)
	db.foldIfDue()
	if then != nil {
		then()
	}
	return db.Err()
}

// fail stops the DB, unless all that went wrong is that Close came first. That has made all batches durable.
func (s *shelves) fail(err error) error {
	if errors.Is(err, ErrClosed) {
		return ErrClosed
	}
	return s.db.fail(err)
}

// save is describe, and makes that durable.
func (s *shelves) save(description []shelf.Write, held heldRecords, highest Space) error {
	if err := s.describe(description, held, highest); err != nil {
		return err
	}
	return s.db.flushMemtable()
}

// describe gives Pebble the changes of the description and of records in one batch. The caller holds saving.
func (s *shelves) describe(description []shelf.Write, held heldRecords, highest Space) error {
	db, c := s.db, &s.db.committer
	if err := db.Err(); err != nil {
		return err // A read may have gone wrong since, and a fold may rest on it.
	}
	defer c.batch.Reset()
	PutDescription(c.batch, description)
	if held.last != 0 {
		c.mark(db.base + uint64(held.last))
	}
	if highest != 0 {
		_ = c.batch.Set(spacesKey, binary.BigEndian.AppendUint32(nil, uint32(highest)), nil)
	}
	for _, home := range held.dropped {
		c.dropRecords(home)
	}
	c.journal.addPage(held.changes, c.batch)
	c.stamp()
	return c.insertion.commit(c.batch)
}

// A shelvedStage is a Stage on shelves.
type shelvedStage struct {
	db       *DB
	home     Home
	pairs    *shelf.Stage
	key      []byte
	bytes    int64
	records  []byte // As the journal keeps them.
	prepared bool
	err      error // Once set, the stage takes nothing more.
	warmer   stageWarmer
}

func (s *shelves) stage(home Home, warmer stageWarmer) *shelvedStage {
	return &shelvedStage{db: s.db, home: home, pairs: s.store.Stage(shelvedSpan(home.Space, ranges.Span{})), warmer: warmer}
}

// step runs f unless the stage or the DB has ended.
func (st *shelvedStage) step(f func() error) error {
	if st.err == nil {
		st.err = st.db.enter()
	}
	if st.err != nil {
		return st.err
	}
	defer st.db.leave()
	st.err = f()
	if errors.Is(st.err, shelf.ErrOutOfOrder) {
		st.err = ErrOutOfOrder
	}
	return st.err
}

func (st *shelvedStage) SkipCaches() {
	st.pairs.SkipCache()
	st.warmer.page = nil
}

func (st *shelvedStage) Add(key, value []byte) error {
	return st.step(func() error {
		st.key, st.bytes = appendDataKey(st.key[:0], st.home.Space, key), st.bytes+int64(len(key)+len(value))
		err := st.pairs.Add(st.key, value)
		if err == nil {
			st.warmer.add(key, value)
		}
		return err
	})
}

func (st *shelvedStage) Prepare(records []Record) error {
	return st.step(func() error {
		names := map[string]bool{}
		for _, r := range records {
			if st.prepared || names[string(r.Name)] {
				return ErrOutOfOrder
			}
			names[string(r.Name)] = true
			st.records = appendChange(st.records, &Op{Kind: PutRecord, Home: st.home, Key: r.Name, Value: r.Value})
		}
		st.prepared = true
		return st.pairs.Finish()
	})
}

func (st *shelvedStage) Commit(records []Record) (Home, error) {
	if err := st.Prepare(records); err != nil {
		st.Abort()
		return Home{}, err
	}
	// From here on the pairs are the ingestion's, which may outlast this call if the DB stops.
	st.err = errStageEnded
	if err := st.db.ingest(&ingestion{shelved: st}); err != nil {
		return Home{}, err
	}
	st.warmer.finish()
	return st.home, nil
}

func (st *shelvedStage) Abort() {
	if st.err != errStageEnded {
		st.pairs.Abort()
	}
	st.err = errStageEnded
}

// install makes stages durable together. No checkpoint comes in between, which would keep their pairs without their records.
func (s *shelves) install(group []*ingestion) error {
	db := s.db
	s.saving.Lock()
	defer s.saving.Unlock()
	s.noteMove()
	var records heldRecords
	var installed bool
	for _, in := range group {
		st := in.shelved
		in.err = cmp.Or(db.Err(), db.checkRoom())
		if in.err != nil {
			st.pairs.Abort()
			continue
		}
		in.err = st.pairs.Install()
		if in.err == nil {
			records.changes, installed = append(records.changes, st.records...), true
			s.stagedBytes.Add(st.bytes)
		}
	}
	if !installed && s.store.Err() == nil {
		return nil
	}
	cp, err := s.store.KeepStages()
	if err == nil {
		err = cp.Commit(func(changes []shelf.Write) error { return s.save(changes, records, 0) })
	}
	if err != nil {
		return s.fail(err)
	}
	db.foldIfDue()
	s.noteSize()
	return nil
}
