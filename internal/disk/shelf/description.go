package shelf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// The description is keys and values that the caller keeps, about 150 bytes for each shelf:
//
//	"f" number  a file: its kind and size, and a frozen one's span
//	"h"         the head: the version, the last number given out, and a digest of all other entries
//	"s" start   a shelf: its end, column, trays, base and tiers
//	"t" number  a stage that was kept since the last checkpoint: its start, and its shelves
//
// The digest shows an entry that is lost, or is of another checkpoint than the rest.
const (
	filePrefix  = "f"
	headKey     = "h"
	shelfPrefix = "s"
	stagePrefix = "t"
)

var errDescription = fmt.Errorf("%w: the description of the shelves is not that of any checkpoint", ErrDamaged)

func fileKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(filePrefix), number))
}

func shelfKey(start string) string { return shelfPrefix + start }

func describeHead(lastNumber, digest uint64) []byte {
	return codec.AppendFixed(codec.AppendUint([]byte{formatVersion}, lastNumber), digest+lastNumber)
}

func describeFile(f *file) []byte {
	if f == nil {
		return nil
	}
	b := appendSizes(codec.AppendUint(nil, f.kind), f.size.Load())
	return codec.AppendBytes(codec.AppendBytes(b, f.span.Start), f.span.End)
}

func (s *Store) restoreFile(key string, value []byte) error {
	if len(key) != len(fileKey(0)) || !strings.HasPrefix(key, filePrefix) {
		return errDescription
	}
	r := codec.NewReader(value)
	f := s.dir.newFile(binary.BigEndian.Uint64([]byte(key[len(filePrefix):])), codec.Uint[fileKind](r))
	var size int64
	readSizes(r, &size)
	f.size.Store(size)
	f.span = ranges.Span{Start: string(r.Bytes()), End: string(r.Bytes())}
	switch {
	case r.Close() != nil || f.kind > frozenFile || f.number == 0 || f.number > s.dir.lastNumber.Load():
		return errDescription
	case f.kind == frozenFile && s.opts.Frozen == nil:
		return ErrNoFrozen
	}
	f.filling = true // Until all its users are known.
	s.own(f)
	return nil
}

// describeShelf is for one whose buffer and runs are saved.
func describeShelf(h *shelf) []byte {
	if h == nil {
		return nil
	}
	c := h.contents
	b := codec.AppendBytes(make([]byte, 0, 96+len(h.span.End)), h.span.End)
	b = codec.AppendCount(appendSizes(b, int64(h.column)), len(c.trays))
	for _, f := range c.trays {
		b = codec.AppendUint(b, f.number)
	}
	b = codec.AppendBool(b, c.base != nil)
	if c.base != nil {
		b = c.base.index.appendTo(codec.AppendUint(b, c.base.file.number))
		b = appendSizes(b, c.base.origin, c.baseSize.Pairs, c.baseSize.Bytes)
	}
	b = codec.AppendCount(b, len(c.tiers))
	for _, t := range c.tiers {
		b = appendSizes(t.last.appendTo(b), t.level, t.lists, t.keys, t.deletes, t.valueBytes, t.listBytes)
	}
	return b
}

func (s *Store) restoreShelf(start string, value []byte) (*shelf, error) {
	r, c := codec.NewReader(value), &contents{}
	named := func(tray bool) *file {
		f := s.files[codec.Uint[uint64](r)]
		if f == nil || (f.kind == trayFile) != tray {
			r.Fail()
		}
		return f
	}
	h := &shelf{span: ranges.Span{Start: start, End: string(r.Bytes())}, contents: c}
	h.column = int(codec.Uint[uint64](r) % uint64(s.opts.Columns))
	for range r.Count() {
		c.trays = append(c.trays, named(true))
	}
	if r.Bool() {
		c.base = &base{file: named(false), index: readTwins(r)}
		readSizes(r, &c.base.origin, &c.baseSize.Pairs, &c.baseSize.Bytes)
	}
	for range r.Count() {
		t := tier{last: readTwins(r), loaded: new(resident.Slot[sorted.Run])}
		readSizes(r, &t.level, &t.lists, &t.keys, &t.deletes, &t.valueBytes, &t.listBytes)
		c.tiers = append(c.tiers, t)
	}
	if r.Close() != nil || isEmpty(h.span) {
		return nil, errDescription
	}
	return h, nil
}

// Create makes an empty store, and has save keep its description, as Commit does. It refuses a directory that has
// files of a store, since whoever has lost their description must not take them for leftovers.
func Create(opts Options, save func(changes []Write) error) (*Store, error) {
	s := newStore(opts)
	fs, dir := s.opts.FS, s.opts.Dir
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	files, err := s.dir.list()
	if err := errors.Join(err, syncDir(fs, fs.PathDir(dir))); err != nil {
		return nil, err
	}
	if len(files) > 0 {
		return nil, fmt.Errorf("%w: %s has shelves, but no description of them", ErrDamaged, dir)
	}
	s.swap(nil, []*shelf{s.newShelf(ranges.Span{}, &contents{})})
	if err := s.openCheckpoint().Commit(save); err != nil {
		return nil, err
	}
	return s, nil
}

// Open returns the store as it was at the checkpoint that description is of. It lists the directory and writes nothing.
// It reads only the indexes and tiers of shelves that kept stages cut.
// A missing file costs only the keys that need it, and is reported when they are read.
func Open(opts Options, description map[string][]byte) (*Store, error) {
	s := newStore(opts)
	if err := s.restore(description); err != nil {
		return nil, fmt.Errorf("open the shelves in %s: %w", opts.Dir, err)
	}
	if err := s.findLeftovers(); err != nil {
		return nil, fmt.Errorf("open the shelves in %s: %w", opts.Dir, err)
	}
	for _, number := range slices.Sorted(maps.Keys(s.files)) {
		f := s.files[number]
		f.filling = false
		s.review(f)
	}
	s.publishStats()
	return s, nil
}

func (s *Store) restore(description map[string][]byte) error {
	c, head := &s.checkpoints, description[headKey]
	if len(head) == 0 {
		return errDescription
	} else if head[0] != formatVersion {
		return ErrVersion
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(description)), func(key string) bool { return key == headKey })
	for _, key := range keys {
		c.describe(nil, key, description[key])
	}
	var lastNumber int64
	readSizes(codec.NewReader(head[1:]), &lastNumber)
	if string(head) != string(describeHead(uint64(lastNumber), c.digest)) {
		return errDescription
	}
	s.dir.lastNumber.Store(uint64(lastNumber))

	firstShelf, _ := slices.BinarySearch(keys, shelfPrefix)
	firstStage, _ := slices.BinarySearch(keys, stagePrefix)
	for _, key := range keys[:firstShelf] {
		if err := s.restoreFile(key, description[key]); err != nil {
			return err
		}
	}
	if err := s.restoreShelves(keys[firstShelf:firstStage], description); err != nil {
		return err
	}
	c.changedShelves, c.changedFiles = map[string]struct{}{}, map[uint64]struct{}{}
	for _, key := range keys[firstStage:] {
		if err := s.restoreStage(key, description[key]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) restoreShelves(keys []string, description map[string][]byte) error {
	var shelves []*shelf
	reached := ""
	for _, key := range keys {
		if key != shelfKey(reached) {
			return errDescription
		}
		h, err := s.restoreShelf(reached, description[key])
		if err != nil {
			return err
		}
		shelves, reached = append(shelves, h), h.span.End
	}
	if len(shelves) == 0 || reached != "" {
		return errDescription
	}
	s.swap(nil, shelves)
	return nil
}

// findLeftovers dooms the files that the description does not name. But if one that it names is missing, the description
// may be older than the files, which would then hold the only copy. So they all stay.
func (s *Store) findLeftovers() error {
	present, err := s.dir.list()
	if err != nil {
		return err
	}
	missing := 0
	for _, f := range s.files {
		if f.kind != frozenFile {
			missing++
		}
	}
	var leftovers []*file
	for _, f := range present {
		s.dir.lastNumber.Store(max(s.dir.lastNumber.Load(), f.number))
		if named := s.files[f.number]; named != nil && named.kind == f.kind {
			missing--
		} else {
			leftovers = append(leftovers, f)
		}
	}
	if missing == 0 {
		for _, f := range leftovers {
			f.unpin()
		}
	}
	return nil
}
