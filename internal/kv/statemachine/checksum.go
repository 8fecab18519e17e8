package statemachine

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Hasher returns a function that hashes s as it is now, together with its data.
// The function reads the disk and closes data, and may run on another goroutine.
func (s *State) Hasher(data engine.View) func() (uint64, error) {
	shared := *s
	shared.Term, shared.ShrankAt, shared.openings = 0, 0, openings{} // With that, all that equal replicas may differ in.
	records := shared.Records()
	return func() (uint64, error) {
		sum, err := Hash(records, data.Scan)
		return sum, errors.Join(err, data.Close())
	}
}

// Hash hashes some records, and the pairs that scan visits.
func Hash(records []engine.Record, scan func(visit func(key, value []byte) bool) error) (uint64, error) {
	hash := xxhash.New()
	var head []byte
	add := func(key, value []byte) bool {
		head = codec.AppendCount(codec.AppendBytes(head[:0], key), len(value))
		hash.Write(head)
		hash.Write(value)
		return true
	}
	for _, r := range records {
		add(r.Name, r.Value)
	}
	err := scan(add)
	return hash.Sum64(), err
}
