package salvage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/direct"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/shelf"
)

// The directories of a salvage lie beside the DB's own, and take its name with a suffix.
const (
	draftSuffix    = ".draft-"   // Being edited. Any start may delete it.
	salvagedSuffix = ".salvaged" // Complete, and about to take the original's place.
	keptSuffix     = ".damaged-" // An original that has been replaced.
)

const (
	// After this many salvages that never returned, the next trusts Pebble with no damaged
	// file: it may be what made the process die.
	maxUnfinished = 3

	// Damage that follows other damage this closely has every file checked, so that a
	// disk with many bad files does not cost a restart for each.
	recurrence = time.Hour
)

// OutagePause is how long a salvage waits before it gives up bytes that the disk fails to read.
// Tests shorten it.
var OutagePause = 2 * time.Second

// ErrMustWait reports a salvage that the disk could not bear, because it is full or fails.
// Nothing has changed, and a later salvage may succeed.
var ErrMustWait = errors.New("the disk is full or failing, so the data cannot be salvaged")

// A SpanOf reads from a replica's records which keys of its space belong to it.
type SpanOf func(engine.Home, []engine.Record) (ranges.Span, error)

// A scope is how much a salvage takes out of its draft, and then copies back in. A wider one
// costs time and room, but never a replica.
type scope int

const (
	badBlocks  scope = iota // The keys of the bad blocks.
	badFiles                // All keys within the bounds of the damaged files.
	wholeStore              // Everything: the draft starts empty.
)

// A salvager takes the damaged files out of a DB that is not open.
//
// Pebble cannot be trusted around a bad block (see journal/decisions/damage.md), so the salvage never
// edits the original. It edits a draft, which shares the original's files through hard
// links, and throws the draft away at any failed read. Only a draft that has no damaged
// file left takes the original's place. A crash at any step leaves one or the other.
//
// Invariant: a replica is left out of the draft only if a part of it cannot be read from
// the original. Any other has all its records and all its data. TestSalvageOfRandomDamage checks it.
type salvager struct {
	dir    string
	opts   engine.Options
	fs     vfs.FS
	spanOf SpanOf

	finding Finding
	earlier []Finding
	drafts  int
	waited  bool
	outage  atomic.Pointer[error] // Set once the disk has been seen not to read. No failed read means anything then.

	restored []string // The files that have been replaced by their copies.

	unfinished dbfiles.Unfinished // What the last salvage left.
	cramped    bool               // An attempt has run out of room. See unfinished.go.

	scope    scope
	checkAll bool                          // Check every file, and not only the one that the note names.
	faults   map[string][]blockcheck.Fault // By the name of each file that must go. A distrusted one has an empty list.
}

// Run deals with the damage that NoteDamage has noted for dir, and returns nil if there
// is none. It must be called before each engine.Open, since it also finishes an interrupted salvage.
//
// Afterwards the replicas that could not be read in full are absent, with their records,
// and all others are as they were. The former files remain: see KeptDirs. IsDamaged is
// false for every error that Run returns.
func Run(dir string, opts engine.Options, spanOf SpanOf) (*Finding, error) {
	opts.OnFatal = nil // A draft that fails is only thrown away.
	opts = opts.WithDefaults()
	s := &salvager{dir: dir, opts: opts, fs: opts.FS, spanOf: spanOf, faults: map[string][]blockcheck.Fault{}}
	switch noted, err := s.salvageIfNoted(); {
	case dbfiles.IsDiskFull(err):
		return nil, fmt.Errorf("%w in %s: %w", ErrMustWait, dir, syscall.ENOSPC)
	case dbfiles.IsUnreadable(err):
		return nil, fmt.Errorf("%w in %s: %v", ErrMustWait, dir, err)
	case err != nil:
		return nil, fmt.Errorf("salvage %s: %v", dir, err) // Not wrapped: another note would lead to the same end.
	case !noted:
		return nil, nil
	}
	return &s.finding, nil
}

func (s *salvager) salvageIfNoted() (noted bool, err error) {
	if err := s.swap(); err != nil {
		return false, err
	}
	var n note
	if err := dbfiles.ReadJSON(s.fs, s.notePath(), &n); dbfiles.IsMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err = s.run(n); err == nil {
		return true, nil
	}
	if _, statErr := s.fs.Stat(s.notePath()); statErr == nil {
		// This salvage did return, and the next may succeed with less room than an empty draft needs.
		// If the drafts or the count stay, that only costs time.
		n.Unfinished = 0
		_, _ = s.removeDrafts(), dbfiles.WriteJSON(s.fs, s.notePath(), n)
	}
	return true, err
}

func (s *salvager) notePath() string { return s.fs.PathJoin(s.dir, noteName) }

func (s *salvager) run(n note) error {
	s.finding, s.earlier = n.Finding, earlierFindings(s.dir, s.opts, n.Finding)
	s.finding.Number, s.unfinished = 1, dbfiles.ReadUnfinished(s.fs, s.dir)
	if len(s.earlier) > 0 {
		last := s.earlier[len(s.earlier)-1]
		s.finding.Number = last.Number + 1
		s.checkAll = !last.FalseAlarm && n.Time.Sub(last.Time) < recurrence
	}
	if n.Unfinished >= maxUnfinished {
		s.scope, s.checkAll = wholeStore, true
	}
	n.Unfinished++
	if err := errors.Join(s.removeDrafts(), dbfiles.WriteJSON(s.fs, s.notePath(), n)); err != nil {
		return err
	}
	for {
		known := len(s.faults)
		draft, err := s.attempt()
		if outage := s.outage.Swap(nil); outage != nil && s.waited {
			return *outage
		} else if outage != nil {
			err = &dbfiles.DamageError{Path: "", Cause: *outage} // It may pass.
		}
		switch {
		case err == nil:
			return s.commit(draft)
		case dbfiles.IsDiskFull(err) && !s.cramped:
			s.becomeCramped()
		case engine.IsDamaged(err) && s.lookHarder(err, len(s.faults) > known):
			s.opts.Logger.Warn("the salvage met more damage, and starts over", "err", err)
		default:
			return err
		}
		if err := s.removeDrafts(); err != nil {
			return err
		}
	}
}

// lookHarder prepares the attempt that follows one which met damage, and reports whether
// it may fare better. Every step is taken once, or needs a newly damaged file, so attempts end.
func (s *salvager) lookHarder(err error, foundMore bool) bool {
	unknown := len(s.faults[blamedFile(s.fs, err)]) == 0
	switch {
	case s.mayPass(err):
		time.Sleep(OutagePause)
		s.waited = true
		clear(s.faults)
	case unknown && (!s.checkAll || foundMore):
		s.checkAll = true
	case unknown && dbfiles.IsUnreadable(err):
		return false // Reads fail now and then, in files that are sound.
	case s.scope < wholeStore:
		s.scope++
	default:
		return false
	}
	return true
}

// attempt returns the directory of a finished draft, or nothing if no damaged file is left.
func (s *salvager) attempt() (string, error) {
	o, err := s.openOriginal()
	if errors.Is(err, ErrAllLost) && !s.mayPass(err) {
		if err := s.checkDisk(); err != nil {
			return "", err
		}
		s.faults["MANIFEST"] = []blockcheck.Fault{{Err: err}}
		return s.draftNothing(err)
	} else if err != nil {
		return "", err
	}
	defer o.close()
	if err := s.findFaults(o); err != nil {
		return "", err
	}
	if err := o.checkShelves(); errors.Is(err, ErrAllLost) {
		s.faults["description"] = []blockcheck.Fault{{Err: err}}
		return s.draftNothing(err)
	} else if err != nil {
		return "", err
	}
	if len(s.faults) == 0 && s.scope == badBlocks && !s.finishes() && (len(s.restored) > 0 || !s.distrust(o)) {
		s.finding.Restored, s.finding.FalseAlarm = len(s.restored) > 0, len(s.restored) == 0
		return "", nil
	}
	replicas, err := o.readReplicas()
	if errors.Is(err, ErrAllLost) {
		return s.draftNothing(err)
	} else if err != nil {
		return "", err
	}
	return s.draft(o, replicas)
}

// findFaults checks the file that the note names, or if that is not enough, all of them.
func (s *salvager) findFaults(o *original) error {
	named := slices.IndexFunc(o.files, func(f dbfiles.File) bool { return f.Name == s.finding.File })
	s.checkAll = s.checkAll || (named < 0 && !shelf.IsFile(s.finding.File) && !s.finishes() && !dbfiles.IsManifest(s.fs, s.finding.File)) // Opening has checked the manifest.
	for i, f := range o.files {
		if !s.checkAll && i != named && !o.missing[f.Name] && !s.unfinished.Has(f) {
			continue
		}
		faults, err := o.db.Inspect(f, nil)
		if err != nil {
			return err
		}
		if len(faults) > 0 && s.mayPass(faults[0].Err) {
			return &dbfiles.DamageError{Path: f.Name, Cause: faults[0].Err}
		} else if len(faults) > 0 {
			s.faults[f.Name] = faults
		}
	}
	return nil
}

// distrust reports whether a report that no check bears out repeats a recent one. Then the
// file is replaced although it reads well, so that the reports come to an end.
func (s *salvager) distrust(o *original) bool {
	name := s.finding.File
	repeats := func(f Finding) bool { return f.FalseAlarm && f.File == name && s.finding.Time.Sub(f.Time) < recurrence }
	switch {
	case !slices.ContainsFunc(s.earlier, repeats):
		return false
	case slices.ContainsFunc(o.files, func(f dbfiles.File) bool { return f.Name == name }), o.shelved.distrust(name):
		s.faults[name] = []blockcheck.Fault{}
	case !dbfiles.IsManifest(s.fs, name): // Any draft has a new manifest.
		s.scope = wholeStore
	}
	return true
}

// checkDisk fails while the whole disk does not read, when every file looks damaged.
// The failure is kept in outage, since the disk may recover before the caller judges its own read.
func (s *salvager) checkDisk() error {
	if s.outage.Load() == nil {
		if err := s.probe(); err != nil {
			s.outage.Store(&err)
		}
	}
	if err := s.outage.Load(); err != nil {
		return *err
	}
	return nil
}

// probe reads past the page cache, which always has the note.
func (s *salvager) probe() error {
	if vfs.Root(s.fs) == vfs.Default {
		if err := direct.Outage(s.dir); err != nil {
			return fmt.Errorf("%w: %v", syscall.EIO, err)
		}
	}
	if err := (&dbfiles.Inspector{FS: s.fs}).Touch(s.notePath()); !dbfiles.IsMissing(err) { // An Archive may have no note.
		return err
	}
	return nil
}

// mayPass reports whether the salvage should wait and look again before it believes err. It
// does so once, since an outage that stopped the DB may not be over.
func (s *salvager) mayPass(err error) bool { return dbfiles.IsUnreadable(err) && !s.waited }

// commit records the finding, and puts the draft in the original's place.
func (s *salvager) commit(draft string) error {
	s.finding.Damaged = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(s.restored, maps.Keys(s.faults)))))
	findings := append(s.earlier[max(len(s.earlier)+1-maxFindings, 0):], s.finding)
	if err := dbfiles.WriteJSON(s.fs, s.dir+findingsSuffix, findings); err != nil {
		return err
	}
	if draft == "" {
		return errors.Join(s.fs.Remove(s.notePath()), dbfiles.SyncDir(s.fs, s.dir))
	}
	if err := errors.Join(dbfiles.SyncDir(s.fs, draft), dbfiles.SyncDir(s.fs, s.fs.PathDir(draft))); err != nil {
		return err
	}
	if err := dbfiles.RenameDurably(s.fs, draft, s.dir+salvagedSuffix); err != nil {
		return err
	}
	return s.swap()
}

// swap moves the original aside for a complete draft, if there is one.
func (s *salvager) swap() error {
	salvaged, err := siblings(s.fs, s.dir, salvagedSuffix)
	if err != nil || len(salvaged) == 0 {
		return err
	}
	kept, err := siblings(s.fs, s.dir, keptSuffix)
	if err != nil {
		return err
	}
	aside := s.dir + keptSuffix + "1"
	for i := 2; slices.ContainsFunc(kept, func(path string) bool { return s.fs.PathBase(path) == s.fs.PathBase(aside) }); i++ {
		aside = fmt.Sprint(s.dir, keptSuffix, i)
	}
	if err := dbfiles.RenameDurably(s.fs, s.dir, aside); err != nil && !dbfiles.IsMissing(err) {
		return err
	}
	return dbfiles.RenameDurably(s.fs, salvaged[0], s.dir)
}

func (s *salvager) removeDrafts() error {
	drafts, err := siblings(s.fs, s.dir, draftSuffix)
	for _, draft := range drafts {
		err = errors.Join(err, s.fs.RemoveAll(draft))
	}
	return err
}

// KeptDirs returns the directories that salvages have replaced in dir's place. Each holds all
// that was left of the replicas that its salvage gave up. The caller deletes them.
func KeptDirs(dir string, opts engine.Options) ([]string, error) {
	return siblings(opts.WithDefaults().FS, dir, keptSuffix)
}

// siblings returns the paths that begin with dir and suffix.
func siblings(fs vfs.FS, dir, suffix string) (paths []string, err error) {
	names, err := dbfiles.RetryRead(func() ([]string, error) { return fs.List(fs.PathDir(dir)) })
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, fs.PathBase(dir)+suffix) {
			paths = append(paths, fs.PathJoin(fs.PathDir(dir), name))
		}
	}
	return paths, err
}
