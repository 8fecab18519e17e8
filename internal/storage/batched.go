package storage

import (
	"bytes"
	"slices"
	"time"
)

// batchedBytes is the largest snapshot that goes in as an ordinary batch. It must be
// one batch, so that a crash leaves all of it or nothing.
const batchedBytes = 4 << 20

// A batchedStage gathers a snapshot in memory and writes it like any other batch:
// no file, sync or manifest record of its own. One that outgrows that becomes tables.
type batchedStage struct {
	db     *DB
	home   Home
	batch  Batch
	bytes  int
	tables Stage // Set once it has outgrown the batch.
	err    error
}

func (s *batchedStage) Add(key, value []byte) error {
	if s.tables != nil {
		return s.tables.Add(key, value)
	}
	if n := len(s.batch.Ops); s.err == nil && n > 0 && bytes.Compare(key, s.batch.Ops[n-1].Key) <= 0 {
		s.err = ErrOutOfOrder
	}
	if s.err != nil {
		return s.err
	}
	pair := slices.Concat(key, value)
	s.batch.Add(PutData, s.home, pair[:len(key):len(key)], pair[len(key):])
	if s.bytes += len(pair); s.bytes <= batchedBytes {
		return nil
	}
	s.tables = &stage{db: s.db, home: s.home}
	defer func() { s.batch = Batch{} }()
	for _, op := range s.batch.Ops {
		if err := s.tables.Add(op.Key, op.Value); err != nil {
			return err
		}
	}
	return nil
}

func (s *batchedStage) Commit(records []Record) (Home, error) {
	if s.tables != nil {
		return s.tables.Commit(records)
	}
	defer s.Abort()
	for i, r := range records {
		if slices.ContainsFunc(records[:i], func(other Record) bool { return bytes.Equal(other.Name, r.Name) }) {
			s.err = ErrOutOfOrder
		}
		s.batch.Add(PutRecord, s.home, bytes.Clone(r.Name), bytes.Clone(r.Value))
	}
	if s.err != nil {
		return Home{}, s.err
	}
	if err := s.db.enter(); err != nil {
		return Home{}, err
	}
	defer s.db.leave()
	// Storage has no log, so only a flush makes it durable. All that wait share one.
	batch := s.batch
	seq := s.db.Write(&batch)
	for s.db.Flush(); s.db.Durable() < seq && s.db.Err() == nil; {
		s.db.sleep(10 * time.Millisecond)
	}
	return s.home, s.db.Err()
}

func (s *batchedStage) Abort() {
	if s.tables != nil {
		s.tables.Abort()
	}
	s.batch, s.err = Batch{}, errStageEnded
}
