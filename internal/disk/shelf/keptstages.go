package shelf

import (
	"encoding/binary"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// manyKeptStages is how many a start should have to install again, at most.
const manyKeptStages = 4096

// An installed is a stage as it was installed, for KeepStages.
type installed struct {
	description []byte
	files       []*file
}

// noteInstalled is for shelves that have only bases.
func (c *checkpoints) noteInstalled(span ranges.Span, shelves []*shelf) {
	in := installed{description: codec.AppendCount(codec.AppendBytes(nil, span.Start), len(shelves))}
	for _, h := range shelves {
		in.description = codec.AppendBytes(in.description, describeShelf(h))
		h.contents.eachFile(func(f *file) { f.promised, in.files = true, append(in.files, f) })
	}
	c.installed = append(c.installed, in)
}

// KeepStages is a checkpoint of only the stages that have been installed since the last checkpoint of either kind. Its time
// follows their number, so a snapshot need not wait for all shelves to spill. After a crash the store is as of the last
// Checkpoint, with the stages that were kept since installed again, in order. So use it for spans that had no earlier writes.
func (s *Store) KeepStages() (*Checkpoint, error) {
	var cp *Checkpoint
	err := s.change(func() error {
		c := &s.checkpoints
		if c.open {
			return ErrCheckpointOpen
		}
		cp = &Checkpoint{s: s}
		for _, in := range c.installed {
			for _, f := range in.files {
				if f.out != nil && !slices.Contains(cp.unsynced, f) { // Only a shared file is still open.
					cp.willSync(f)
				}
				cp.changes = c.describe(cp.changes, fileKey(f.number), describeFile(f))
			}
			key := string(binary.BigEndian.AppendUint64([]byte(stagePrefix), s.dir.lastNumber.Add(1)))
			cp.changes, c.keptStages = c.describe(cp.changes, key, in.description), append(c.keptStages, key)
		}
		s.endCheckpoint(cp)
		return nil
	})
	return cp, err
}

func (s *Store) restoreStage(key string, value []byte) error {
	r := codec.NewReader(value)
	start := string(r.Bytes())
	span := ranges.Span{Start: start, End: start}
	var shelves []*shelf
	for i := range r.Count() {
		h, err := s.restoreShelf(span.End, r.Bytes())
		if err != nil || i > 0 && span.End == "" {
			return errDescription
		}
		shelves, span.End = append(shelves, h), h.span.End
	}
	if r.Close() != nil || len(shelves) == 0 {
		return errDescription
	}
	s.replace(span, shelves...)
	s.checkpoints.keptStages = append(s.checkpoints.keptStages, key)
	return nil
}
