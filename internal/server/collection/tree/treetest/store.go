// Package treetest has a tree.Store in memory, for tests.
package treetest

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// A Store counts what is done to it, and refuses the sizes that a range would.
type Store struct {
	Values map[string][]byte
	Counts
	lastID tree.ID
}

type Counts struct{ Reads, Writes, ReadBytes, WrittenBytes, Reserved int }

func New() *Store { return &Store{Values: map[string][]byte{}} }

func (s *Store) Get(key []byte) ([]byte, bool, error) {
	value, found := s.Values[string(key)]
	s.Reads, s.ReadBytes = s.Reads+1, s.ReadBytes+len(value)
	return value, found, nil
}

func (s *Store) Put(key, value []byte) error {
	if len(key) > wire.MaxKeyBytes || len(value) > wire.MaxValueBytes {
		return fmt.Errorf("a key of %d bytes with a value of %d", len(key), len(value))
	}
	s.Values[string(key)] = value
	s.Writes, s.WrittenBytes = s.Writes+1, s.WrittenBytes+len(value)
	return nil
}

func (s *Store) Delete(key []byte) error {
	delete(s.Values, string(key))
	s.Writes++
	return nil
}

func (s *Store) Reserve(bytes int) error {
	s.Reserved += bytes
	return nil
}

func (s *Store) NewID() tree.ID {
	s.lastID++
	return s.lastID
}
