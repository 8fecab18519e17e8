package salvage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

// inspector reads the files of an original that is not yet open.
func (s *salvager) inspector() *dbfiles.Inspector {
	return &dbfiles.Inspector{Dir: s.dir, FS: s.fs, CheckDisk: s.checkDisk}
}

// restore puts a file's copy in its place, unless the fault may be an outage's.
func (s *salvager) restore(name string) error {
	if outage := s.outage.Load(); outage != nil {
		return *outage
	}
	path := s.fs.PathJoin(s.dir, name)
	s.opts.Logger.Warn("replacing a damaged file with its copy", "file", path)
	s.restored = append(s.restored, name)
	return dbfiles.RenameDurably(s.fs, dbfiles.CopyName(path), path)
}

// restoreManifest replaces a damaged manifest, if its copy has all that is known to have been synced.
func (o *original) restoreManifest() error {
	path, err := o.inspector().CurrentManifest()
	if err == nil && path == "" {
		path, err = o.restoreMarker()
	}
	if err != nil || path == "" {
		return err
	}
	synced, err := dbfiles.SyncedBytes(o.fs, path)
	if err != nil {
		return err
	}
	var good [2]int64
	var faults [2]error
	for i, path := range []string{path, dbfiles.CopyName(path)} {
		content, fault, err := o.inspector().ReadManifest(path, nil)
		if err != nil {
			return err
		}
		good[i], faults[i] = dbfiles.GoodManifestBytes(content), cmp.Or(fault, dbfiles.VetManifest(content, synced))
	}
	name := o.fs.PathBase(path)
	switch {
	case faults[1] == nil && (good[1] > good[0] || (good[1] == good[0] && faults[0] != nil)):
		return o.restore(name)
	case faults[0] != nil || o.outage.Load() != nil:
		return nil
	case o.finding.File == dbfiles.CopyName(name):
		o.restored = append(o.restored, o.finding.File) // The next Open writes both afresh.
	}
	if dbfiles.IsUnreadable(faults[1]) {
		return o.fs.Remove(dbfiles.CopyName(path))
	}
	return nil
}

// restoreMarker puts back the empty file that names the manifest, and returns the manifest's path. That must be the newest,
// and the extent file must show that it was synced. Otherwise the path is empty, since an older one would lack durable writes.
func (o *original) restoreMarker() (string, error) {
	names, err := dbfiles.RetryRead(func() ([]string, error) { return o.fs.List(o.dir) })
	names = slices.DeleteFunc(names, func(name string) bool { return !dbfiles.IsManifest(o.fs, name) })
	if err != nil || len(names) == 0 {
		return "", err
	}
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, dbfiles.CopySuffix)
	}
	newest := slices.MaxFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	path := o.fs.PathJoin(o.dir, newest)
	if synced, err := dbfiles.SyncedBytes(o.fs, path); err != nil || synced == 0 {
		return "", err
	}
	if err := dbfiles.PutMarker(o.fs, o.dir, "manifest", newest); err != nil {
		return "", err
	}
	o.restored = append(o.restored, "marker.manifest")
	return path, nil
}

// restoreTables replaces the tables that are damaged, and have a sound copy.
func (o *original) restoreTables() (changed bool, err error) {
	for _, f := range o.files {
		if !f.Copied {
			continue
		}
		faults, err := o.db.Inspect(f, nil)
		if err != nil {
			return false, err
		} else if len(faults) == 0 {
			continue
		}
		if sound, err := o.db.InspectCopy(f, nil); err != nil {
			return false, err
		} else if !sound {
			continue
		}
		if err := o.restore(f.Name); err != nil {
			return false, err
		}
		changed = true
	}
	return changed, nil
}
