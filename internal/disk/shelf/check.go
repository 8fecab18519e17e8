package shelf

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// A Finding is something that Check could not read.
type Finding struct {
	*ReadError
	// Spare says that no key is lost yet: the record's twin is sound, or it is in memory. Renew then mends it.
	Spare bool
}

// Check reads from the files all that the keys of span rest on, both copies of indexes and lists included. It reports
// what it cannot read, and goes on. It tells pause of its reads as Tidy does. It leaves frozen data to its keeper.
func (v *View) Check(span ranges.Span, pause func(bytes int64) error, report func(Finding)) error {
	if v.s == nil {
		return ErrClosed
	}
	sc, done := v.s.newScanner(manner{bulk: true, pause: pause})
	defer done()
	return v.eachPart(span, false, func(p part, span ranges.Span) (bool, error) {
		// Each half is read by itself, since either may hide the other.
		if err := sc.checkLater(p, span, nil, report); err != nil || p.base == nil || p.base.frozen() {
			return true, err
		}
		return true, sc.checkBase(p, span, p.base.file, report)
	})
}

// A File is a tray or a file of bases that some shelf uses.
type File struct {
	Name   string
	Number uint64
	Size   int64
}

// IsFile reports whether name is that of a tray, or of a file of bases.
func IsFile(name string) bool {
	return IsTray(name) || strings.HasSuffix(name, "."+suffixes[baseFile])
}

// IsTray reports whether name is that of a tray.
func IsTray(name string) bool { return strings.HasSuffix(name, "."+suffixes[trayFile]) }

// Files returns them in the order of their numbers.
func (s *Store) Files() (files []File) {
	s.writing.Lock()
	for _, f := range s.files {
		if f.kind != frozenFile && len(f.users) > 0 {
			files = append(files, File{f.name(), f.number, f.size.Load()})
		}
	}
	s.writing.Unlock()
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.Number, b.Number) })
	return files
}

// Users returns the spans of the shelves that use a file, in order.
func (s *Store) Users(number uint64) (spans []ranges.Span) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if f := s.files[number]; f != nil {
		for _, h := range inOrder(f.users) {
			spans = append(spans, h.span)
		}
	}
	return spans
}

// CheckFile is Check for what span has in one file. It reads that file through in, which may so pass by every cache.
func (v *View) CheckFile(span ranges.Span, number uint64, in io.ReaderAt, pause func(bytes int64) error, report func(Finding)) error {
	if v.s == nil {
		return ErrClosed
	}
	sc, done := v.s.newScanner(manner{bulk: true, pause: pause})
	defer done()
	standIn := func(f *file) *file {
		other := &file{dir: f.dir, number: f.number, kind: f.kind, via: in}
		other.size.Store(f.size.Load())
		return other
	}
	return v.eachPart(span, false, func(p part, span ranges.Span) (bool, error) {
		if tray := p.tray(number); tray != nil {
			return true, sc.checkLater(p, span, standIn(tray), report)
		} else if p.base != nil && p.base.file.number == number {
			return true, sc.checkBase(p, span, standIn(p.base.file), report)
		}
		return true, nil
	})
}

// checkLater reads p's lists, and its values in trays. If standIn is set, those are only the values in the tray that it stands for.
func (sc *scanner) checkLater(p part, span ranges.Span, standIn *file, report func(Finding)) error {
	later := *p.contents
	later.base = nil
	if standIn != nil {
		later.trays = append([]*file{standIn}, later.trays...)
	}
	for _, t := range p.tiers {
		// A list that is lost ends the chain. If the tier is not in memory, the scan below reports that.
		err := later.eachList(t, func(tray *file, at twins, _ *sorted.Run) { checkTwins(at, tray, 0, p.span, true, report) })
		if failed, ok := errors.AsType[*ReadError](err); ok && t.loaded.Peek() != nil {
			report(Finding{&ReadError{p.span, failed.Path, failed.Err}, true})
		}
	}
	if runs, err := sc.s.loadLater(p.contents, p.span, nil); err == nil && standIn != nil {
		later.tiers, later.runs = nil, []run{inTray(new(runBuilder).merge(span, runs...).Run, standIn)}
	}
	return sc.checkAll(part{span: p.span, contents: &later}, span, report)
}

// checkBase reads p's base from f.
func (sc *scanner) checkBase(p part, span ranges.Span, f *file, report func(Finding)) error {
	checkTwins(p.base.index, f, p.base.origin, p.span, p.base.loaded.Peek() != nil, report)
	sc.base.standIn = f
	return sc.checkAll(part{span: p.span, contents: &contents{base: p.base}}, span, report)
}

// checkTwins reports the copies that cannot be read, as long as the record is still to be had.
func checkTwins(t twins, f *file, origin int64, span ranges.Span, inMemory bool, report func(Finding)) {
	_, first := t.readCopy(f, origin, false)
	_, second := t.readCopy(f, origin, true)
	if err := errors.Join(first, second); err != nil && (first == nil || second == nil || inMemory) {
		report(Finding{&ReadError{span, f.path(), err}, true})
	}
}

// checkAll scans span, and goes on after whatever it cannot read.
func (sc *scanner) checkAll(p part, span ranges.Span, report func(Finding)) error {
	sc.later.lost = func(failed *ReadError) { report(Finding{ReadError: failed}) } // To begin again for each would read a whole window.
	for {
		_, err := sc.scan(p, span, func(_, _ []byte) bool { return true })
		failed, ok := errors.AsType[*ReadError](err)
		if !ok {
			return err
		}
		report(Finding{ReadError: failed})
		if !endsBefore(failed.Span, span) || failed.Span.End <= span.Start {
			return nil
		}
		if err := sc.later.rest(0); err != nil { // A reader that has been told to stop fails for every key.
			return err
		}
		span.Start = failed.Span.End
	}
}
