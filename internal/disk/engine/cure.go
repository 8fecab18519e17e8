package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/blockcheck"
)

// The directories of a cure lie beside the DB's own, and take its name with a suffix.
const (
	draftSuffix = ".draft-"   // Being edited. Any start may delete it.
	curedSuffix = ".cured"    // Complete, and about to take the original's place.
	keptSuffix  = ".damaged-" // An original that has been replaced.
)

const (
	// After this many cures that never returned, the next trusts Pebble with no damaged
	// file: it may be what made the process die.
	maxUnfinished = 3

	// Damage that follows other damage this closely has every file checked, so that a
	// disk with many bad files does not cost a restart for each.
	recurrence = time.Hour
)

// outagePause is how long a cure waits before it gives up bytes that the disk fails to read.
// Tests shorten it.
var outagePause = 2 * time.Second

// ErrCureMustWait reports a cure that the disk could not bear, because it is full or fails.
// Nothing has changed, and a later cure may succeed.
var ErrCureMustWait = errors.New("the disk is full or failing, so damage cannot be cured")

// A SpanOf reads from a replica's records which keys of its space belong to it.
type SpanOf func(Home, []Record) (ranges.Span, error)

// A scope is how much a cure takes out of its draft, and then copies back in. A wider one
// costs time and room, but never a replica.
type scope int

const (
	badBlocks  scope = iota // The keys of the bad blocks.
	badFiles                // All keys within the bounds of the damaged files.
	wholeStore              // Everything: the draft starts empty.
)

// A cure takes the damaged files out of a DB that is not open.
//
// Pebble cannot be trusted around a bad block (see journal/damage.md), so the cure never
// edits the original. It edits a draft, which shares the original's files through hard
// links, and throws the draft away at any failed read. Only a draft that has no damaged
// file left takes the original's place. A crash at any step leaves one or the other.
//
// Invariant: a replica is left out of the draft only if a part of it cannot be read from
// the original. Any other has all its records and all its data.
type cure struct {
	dir    string
	opts   Options
	fs     vfs.FS
	spanOf SpanOf

	finding Finding
	earlier []Finding
	drafts  int
	waited  bool

	scope    scope
	checkAll bool                          // Check every file, and not only the one that the note names.
	faults   map[string][]blockcheck.Fault // By the name of each file that must go. A distrusted one has an empty list.
}

// Cure deals with the damage that NoteDamage has noted for dir, and returns nil if there
// is none. It must be called before each Open, since it also finishes an interrupted cure.
//
// Afterwards the replicas that could not be read in full are absent, with their records,
// and all others are as they were. The former files remain: see KeptDirs. IsDamaged is
// false for every error that Cure returns.
func Cure(dir string, opts Options, spanOf SpanOf) (*Finding, error) {
	opts.OnFatal = nil // A draft that fails is only thrown away.
	opts = opts.withDefaults()
	c := &cure{dir: dir, opts: opts, fs: opts.FS, spanOf: spanOf, faults: map[string][]blockcheck.Fault{}}
	switch noted, err := c.cureIfNoted(); {
	case isDiskFull(err):
		return nil, fmt.Errorf("%w in %s: %w", ErrCureMustWait, dir, syscall.ENOSPC)
	case isUnreadable(err):
		return nil, fmt.Errorf("%w in %s: %v", ErrCureMustWait, dir, err)
	case err != nil:
		return nil, fmt.Errorf("cure %s: %v", dir, err) // Not wrapped: another note would lead to the same end.
	case !noted:
		return nil, nil
	}
	return &c.finding, nil
}

func (c *cure) cureIfNoted() (noted bool, err error) {
	if err := c.swap(); err != nil {
		return false, err
	}
	var n note
	if err := readJSON(c.fs, c.notePath(), &n); isMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err = c.run(n); err == nil {
		return true, nil
	}
	if _, statErr := c.fs.Stat(c.notePath()); statErr == nil {
		// This cure did return, and the next may succeed with less room than an empty draft needs.
		// If the drafts or the count stay, that only costs time.
		n.Unfinished = 0
		_, _ = c.removeDrafts(), writeJSON(c.fs, c.notePath(), n)
	}
	return true, err
}

func (c *cure) notePath() string { return c.fs.PathJoin(c.dir, noteName) }

func (c *cure) run(n note) error {
	c.finding, c.earlier = n.Finding, earlierFindings(c.dir, c.opts, n.Finding)
	c.finding.Number = 1
	if len(c.earlier) > 0 {
		last := c.earlier[len(c.earlier)-1]
		c.finding.Number = last.Number + 1
		c.checkAll = !last.FalseAlarm && n.Time.Sub(last.Time) < recurrence
	}
	if n.Unfinished >= maxUnfinished {
		c.scope, c.checkAll = wholeStore, true
	}
	n.Unfinished++
	if err := errors.Join(c.removeDrafts(), writeJSON(c.fs, c.notePath(), n)); err != nil {
		return err
	}
	for {
		known := len(c.faults)
		draft, err := c.attempt()
		if err == nil {
			return c.commit(draft)
		} else if !IsDamaged(err) || !c.lookHarder(err, len(c.faults) > known) {
			return err
		}
		c.opts.Logger.Warn("the cure met more damage, and starts over", "err", err)
		if err := c.removeDrafts(); err != nil {
			return err
		}
	}
}

// lookHarder prepares the attempt that follows one which met damage, and reports whether
// it may fare better. Every step is taken once, or needs a newly damaged file, so attempts end.
func (c *cure) lookHarder(err error, foundMore bool) bool {
	unknown := len(c.faults[blamedFile(c.fs, err)]) == 0
	switch {
	case c.mayPass(err):
		time.Sleep(outagePause)
		c.waited = true
		clear(c.faults)
	case unknown && (!c.checkAll || foundMore):
		c.checkAll = true
	case unknown && isUnreadable(err):
		return false // Reads fail now and then, in files that are sound.
	case c.scope < wholeStore:
		c.scope++
	default:
		return false
	}
	return true
}

// attempt returns the directory of a finished draft, or nothing after a false alarm.
func (c *cure) attempt() (string, error) {
	o, err := c.openOriginal()
	if errors.Is(err, errAllLost) && !c.mayPass(err) {
		if err := c.checkDisk(); err != nil {
			return "", err
		}
		c.faults["MANIFEST"] = []blockcheck.Fault{{Err: err}}
		return c.draftNothing(err)
	} else if err != nil {
		return "", err
	}
	defer o.close()
	if err := c.findFaults(o); err != nil {
		return "", err
	}
	if len(c.faults) == 0 && c.scope == badBlocks && !c.distrust(o) {
		c.finding.FalseAlarm = true
		return "", nil
	}
	replicas, err := o.readReplicas()
	if errors.Is(err, errAllLost) {
		return c.draftNothing(err)
	} else if err != nil {
		return "", err
	}
	return c.draft(o, replicas)
}

// findFaults checks the file that the note names, or if that is not enough, all of them.
func (c *cure) findFaults(o *original) error {
	named := slices.IndexFunc(o.files, func(f liveFile) bool { return f.name == c.finding.File })
	c.checkAll = c.checkAll || (named < 0 && !isManifest(c.fs, c.finding.File)) // Opening has checked the manifest.
	for i, f := range o.files {
		if !c.checkAll && i != named && !o.missing[f.name] {
			continue
		}
		faults, err := o.db.inspect(f, nil)
		if err != nil {
			return err
		}
		if len(faults) > 0 && c.mayPass(faults[0].Err) {
			return &damageError{f.name, faults[0].Err}
		} else if len(faults) > 0 {
			c.faults[f.name] = faults
		}
	}
	return nil
}

// distrust reports whether a report that no check bears out repeats a recent one. Then the
// file is replaced although it reads well, so that the reports come to an end.
func (c *cure) distrust(o *original) bool {
	name := c.finding.File
	repeats := func(f Finding) bool { return f.FalseAlarm && f.File == name && c.finding.Time.Sub(f.Time) < recurrence }
	switch {
	case !slices.ContainsFunc(c.earlier, repeats):
		return false
	case slices.ContainsFunc(o.files, func(f liveFile) bool { return f.name == name }):
		c.faults[name] = []blockcheck.Fault{}
	case !isManifest(c.fs, name): // Any draft has a new manifest.
		c.scope = wholeStore
	}
	return true
}

// checkDisk fails while the whole disk does not read, when every file looks damaged.
func (c *cure) checkDisk() error { return readJSON(c.fs, c.notePath(), new(note)) }

// mayPass reports whether the cure should wait and look again before it believes err. It
// does so once, since an outage that stopped the DB may not be over.
func (c *cure) mayPass(err error) bool { return isUnreadable(err) && !c.waited }

// commit records the finding, and puts the draft in the original's place.
func (c *cure) commit(draft string) error {
	c.finding.Damaged = slices.Sorted(maps.Keys(c.faults))
	findings := append(c.earlier[max(len(c.earlier)+1-maxFindings, 0):], c.finding)
	if err := writeJSON(c.fs, c.dir+findingsSuffix, findings); err != nil {
		return err
	}
	if draft == "" {
		return errors.Join(c.fs.Remove(c.notePath()), syncDir(c.fs, c.dir))
	}
	if err := errors.Join(syncDir(c.fs, draft), syncDir(c.fs, c.fs.PathDir(draft))); err != nil {
		return err
	}
	if err := renameDurably(c.fs, draft, c.dir+curedSuffix); err != nil {
		return err
	}
	return c.swap()
}

// swap moves the original aside for a complete draft, if there is one.
func (c *cure) swap() error {
	cured, err := siblings(c.fs, c.dir, curedSuffix)
	if err != nil || len(cured) == 0 {
		return err
	}
	kept, err := siblings(c.fs, c.dir, keptSuffix)
	if err != nil {
		return err
	}
	aside := c.dir + keptSuffix + "1"
	for i := 2; slices.ContainsFunc(kept, func(path string) bool { return c.fs.PathBase(path) == c.fs.PathBase(aside) }); i++ {
		aside = fmt.Sprint(c.dir, keptSuffix, i)
	}
	if err := renameDurably(c.fs, c.dir, aside); err != nil && !isMissing(err) {
		return err
	}
	return renameDurably(c.fs, cured[0], c.dir)
}

func (c *cure) removeDrafts() error {
	drafts, err := siblings(c.fs, c.dir, draftSuffix)
	for _, draft := range drafts {
		err = errors.Join(err, c.fs.RemoveAll(draft))
	}
	return err
}

// KeptDirs returns the directories that cures have replaced in dir's place. Each holds all
// that was left of the replicas that its cure gave up. The caller deletes them.
func KeptDirs(dir string, opts Options) ([]string, error) {
	return siblings(opts.withDefaults().FS, dir, keptSuffix)
}

// siblings returns the paths that begin with dir and suffix.
func siblings(fs vfs.FS, dir, suffix string) (paths []string, err error) {
	names, err := retryRead(func() ([]string, error) { return fs.List(fs.PathDir(dir)) })
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, fs.PathBase(dir)+suffix) {
			paths = append(paths, fs.PathJoin(fs.PathDir(dir), name))
		}
	}
	return paths, err
}
