package raftlog_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// A faultyFS fails one chosen operation, and if the fault lasts, every later one too.
type faultyFS struct {
	raftlog.FS
	err       error
	lasts     bool
	at, count int
}

// maxFailures is far more than any bounded retry adds up to in one run.
const maxFailures = 1000

func (fs *faultyFS) fault() error {
	fs.count++
	if fs.count > fs.at+maxFailures && fs.lasts {
		panic("the log retries without end")
	}
	if fs.count == fs.at || (fs.count > fs.at && fs.lasts) {
		return fs.err
	}
	return nil
}

// unlessFaulty returns what op does, or else the fault.
func unlessFaulty[T any](fs *faultyFS, op func() (T, error)) (result T, err error) {
	if err := fs.fault(); err != nil {
		return result, err
	}
	return op()
}

func (fs *faultyFS) change(op func() error) error {
	_, err := unlessFaulty(fs, func() (any, error) { return nil, op() })
	return err
}

func (fs *faultyFS) List() ([]string, error) { return unlessFaulty(fs, fs.FS.List) }
func (fs *faultyFS) Sync() error             { return fs.change(fs.FS.Sync) }

func (fs *faultyFS) Remove(name string) error {
	return fs.change(func() error { return fs.FS.Remove(name) })
}

func (fs *faultyFS) Open(name string) (raftlog.File, error) {
	return unlessFaulty(fs, func() (raftlog.File, error) {
		f, err := fs.FS.Open(name)
		return faultyFile{f, fs}, err
	})
}

type faultyFile struct {
	raftlog.File
	fs *faultyFS
}

// transfer reads or writes b. If that is to fail, it first does half of b's sectors.
func (f faultyFile) transfer(op func([]byte, int64) (int, error), b []byte, offset int64) (int, error) {
	fault := f.fs.fault()
	if fault == nil {
		return op(b, offset)
	}
	n, _ := op(b[:len(b)/1024*512], offset)
	return n, fault
}

func (f faultyFile) ReadAt(b []byte, at int64) (int, error) { return f.transfer(f.File.ReadAt, b, at) }
func (f faultyFile) WriteAt(b []byte, at int64) (int, error) {
	return f.transfer(f.File.WriteAt, b, at)
}
func (f faultyFile) Size() (int64, error) { return unlessFaulty(f.fs, f.File.Size) }
func (f faultyFile) Sync() error          { return f.fs.change(f.File.Sync) }
func (f faultyFile) Close() error         { return errors.Join(f.fs.fault(), f.File.Close()) }

func sweptModel(t *testing.T, seed uint64) *model {
	return &model{t: t, rng: rand.New(rand.NewPCG(seed, 0)), fs: memfs.New(), opts: raftlog.Options{
		SegmentBytes: 4096 << (seed % 2), RetentionBytes: 400 << (seed % 3 * 2), LimitBytes: 12000, CacheBytes: 1000,
	}}
}

// live opens the log, uses every part of it for a while, and closes it.
func (m *model) live(fs raftlog.FS, rounds int) (err error) {
	m.log, err = raftlog.Open(fs, m.opts)
	if err != nil {
		return err
	}
	err = chooseFormat(m.t, m.log)
	m.synced = m.log.Synced()
	for ; rounds > 0 && err == nil; rounds-- {
		err = m.round()
	}
	return errors.Join(err, m.log.Close())
}

func (m *model) round() error {
	for range 4 {
		m.change()
	}
	reclaim(m.log, m.truncateThrough)
	m.log.TrimCache()
	batch := m.log.Seal()
	if err := batch.Write(); err != nil {
		return err
	}
	m.log.Finish(batch)
	m.synced = m.log.Synced()
	if maintenance := m.log.Maintenance(); maintenance != nil {
		if err := maintenance.Do(); err != nil {
			return err
		}
		m.log.FinishMaintenance(maintenance)
	}
	step := m.log.Scrub()
	step.Do()
	m.log.FinishScrub(step)
	_, err := m.compare(m.log, m.rng.IntN(3))
	return err
}

// compare fails the test unless a group's entries are the model's, or are reported as
// lost. It returns how many are, and any error of a read.
func (m *model) compare(l *raftlog.Log, id int) (lost int, err error) {
	m.t.Helper()
	g, v := l.Group(ranges.RangeID(id)), m.at(id, math.MaxUint64)
	if g.State() != v.state || g.Last() != v.last() || g.Truncated() < v.base || g.Truncated() > v.state.Commit {
		m.t.Fatalf("group %d is %+v (%d, %d], want %+v (%d, %d]", id, g.State(), g.Truncated(), g.Last(), v.state, v.base, v.last())
	}
	for i := g.Truncated() + 1; i <= g.Last(); i++ {
		got, readErr := g.Entries(i, i+1, 0)
		if term, _ := g.Term(i); term != v.term(i) || (readErr == nil && !sameEntry(got[0], v.entries[i-v.base-1])) {
			m.t.Fatalf("entry %d of group %d is wrong", i, id)
		}
		if errors.Is(readErr, raftlog.ErrLostEntry) {
			lost++
		}
		err = errors.Join(err, readErr)
	}
	return lost, err
}

// Each failure must be reported as what it is, or do no harm. All that was synced must
// then be there after a power cut, after a restart, and after one and then the other.
func TestEachOperationFailsInTurn(t *testing.T) {
	for seed, cause := range []error{syscall.EIO, syscall.ENOSPC, syscall.EMFILE} {
		for _, lasts := range []bool{false, true} {
			t.Run(fmt.Sprint(cause, " lasts=", lasts), func(t *testing.T) {
				t.Parallel()
				at := 1
				for failOperation(sweptModel(t, uint64(seed)), &faultyFS{err: cause, lasts: lasts, at: at}) {
					at++
				}
				t.Logf("failed each of %d operations", at-1)
			})
		}
	}
}

// failOperation reports whether the run came as far as the fault.
func failOperation(m *model, fs *faultyFS) bool {
	fs.FS = m.fs
	err := m.live(fs, 20)
	if err == nil {
		err = m.live(fs, 20)
	}
	if fs.count < fs.at {
		must(m.t, err)
		return false
	}
	if err != nil && (!errors.Is(err, fs.err) || errors.Is(err, raftlog.ErrDamaged)) {
		m.t.Fatalf("operation %d: %v", fs.at, err)
	}
	if !fs.lasts && m.log != nil && m.log.DamagedFiles() > 0 {
		m.t.Fatalf("operation %d failed once, and that counts as damage", fs.at)
	}
	m.checkCrash()
	l := open(m.t, m.fs, m.opts)
	m.check(l)
	m.synced = l.Synced()
	m.checkCrash()
	return true
}

// A bad byte that Open meets costs nothing, one entry or the log, and is never silent.
// One that the scrub meets first never costs the log.
func TestEachByteRotsInTurn(t *testing.T) {
	m := sweptModel(t, 2)
	must(t, m.live(m.fs, 8))
	dropParity(m.fs)
	lostIn := func(l *raftlog.Log) (lost int) {
		for id := range modelGroups {
			n, _ := m.compare(l, id)
			lost += n
		}
		return lost
	}
	names, err := m.fs.List()
	must(t, err)
	outcomes := map[string]int{}
	for _, name := range names {
		for offset := range m.fs.Content(name) {
			stopped, running := m.fs.Clone(), m.fs.Clone()
			stopped.Flip(name, offset)
			l, err := raftlog.Open(stopped, m.opts)
			switch {
			case errors.Is(err, raftlog.ErrDamaged):
				outcomes["the log"]++
			case err != nil || lostIn(l) > 1:
				t.Fatalf("byte %d of %s costs several entries, or gives %v", offset, name, err)
			case l.DamagedFiles() == 0:
				outcomes["nothing"]++
				continue
			default:
				outcomes["at most an entry"]++
			}

			l = open(t, running, m.opts)
			running.Flip(name, offset)
			scrub(l)
			for again := true; again; again = l.Healing() {
				reclaim(l, func(*raftlog.Group, bool) (ranges.Index, bool) { return 0, false })
				flush(t, l)
			}
			healed, err := raftlog.Open(running, m.opts)
			if err != nil || l.DamagedFiles() != 1 || healed.DamagedFiles() != 0 || lostIn(healed) > 1 {
				t.Fatalf("byte %d of %s is not healed: %v", offset, name, err)
			}
		}
	}
	t.Log(outcomes)
	if len(outcomes) != 3 {
		t.Error("some outcome never came")
	}
}
