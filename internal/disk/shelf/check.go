package shelf

import (
	"errors"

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
		later := *p.contents
		later.base = nil
		for _, t := range p.tiers {
			// A list that is lost ends the chain. If the tier is not in memory, the scan below reports that.
			err := later.eachList(t, func(tray *file, at twins, _ *sorted.Run) { checkTwins(at, tray, 0, p.span, true, report) })
			if failed, ok := errors.AsType[*ReadError](err); ok && t.loaded.Peek() != nil {
				report(Finding{&ReadError{p.span, failed.Path, failed.Err}, true})
			}
		}
		if err := sc.checkAll(part{span: p.span, contents: &later}, span, report); err != nil || p.base == nil || p.base.frozen() {
			return true, err
		}
		checkTwins(p.base.index, p.base.file, p.base.origin, p.span, p.base.loaded.Peek() != nil, report)
		return true, sc.checkAll(part{span: p.span, contents: &contents{base: p.base}}, span, report)
	})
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
		span.Start = failed.Span.End
	}
}
