package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/salvage"
)

// errBarred retires a store that returns after it was given up as lost.
var errBarred = fmt.Errorf("%w: `drover recover` has given it up as lost", identity.ErrOutdated)

// archiveMemoryBytes is for the caches of each directory of kept data, which is read only once or twice.
const archiveMemoryBytes = 16 << 20

// barred reports whether a recovery has shut out a store. A survivor has the bar in its identity
// before any member list does, and a node that joined later has only the list.
func (inc *incarnation) barred(id ranges.NodeID) bool {
	list := inc.control.MemberList()
	return inc.dir.Identity().Bar.Bars(id) || list != nil && list.Bar.Bars(id)
}

// recoveryDisk implements recovery.Disk.
type recoveryDisk struct{ *incarnation }

func (d recoveryDisk) Retired() ranges.NodeID { return d.dir.Identity().Retired }

func (d recoveryDisk) Bar() ranges.Bar { return d.dir.Identity().Bar }

func (d recoveryDisk) UpdateBar(change func(ranges.Bar) (ranges.Bar, error)) error {
	var refusal error
	err := d.dir.Update(func(id *identity.Identity) {
		var bar ranges.Bar
		bar, refusal = change(id.Bar)
		if refusal == nil {
			id.Bar = bar
		}
	})
	if err != nil {
		return err
	}
	d.witness.cutOffBarred()
	return refusal
}

func (d recoveryDisk) SaveFences(fences ranges.Fences) error {
	encoded := fences.Append(nil)
	return d.dir.Update(func(id *identity.Identity) {
		if len(encoded) > len(id.Fences) { // Fences only grow.
			id.Fences = encoded
		}
	})
}

func (d recoveryDisk) SaveReport(report api.Recovery) error {
	path, err := d.dir.SaveReport(fmt.Sprint("recovery-", report.Number), report)
	if err == nil {
		d.cfg.Log.Warn("taking part in a recovery", "number", report.Number, "lost", report.Lost, "report", path)
	}
	return err
}

func (d recoveryDisk) Report(number ranges.Recovery) (report api.Recovery, err error) {
	err = d.dir.LoadReport(fmt.Sprint("recovery-", number), &report)
	return report, err
}

// Kept names directories relative to the node's own.
func (d recoveryDisk) Kept(cluster wire.ClusterID) (recovery.Kept, error) {
	var logs []string
	var bar ranges.Bar
	unidentified := map[string]error{}
	data, err := salvage.KeptDirs(d.dir.PartPath(dataPart), engine.Options{})
	if err != nil && !os.IsNotExist(err) { // A node that waits to join has no store.
		return recovery.Kept{}, err
	}
	stores, err := d.dir.SetAsideStores()
	if err != nil {
		return recovery.Kept{}, err
	}
	for _, s := range stores {
		if s.Err != nil {
			unidentified[filepath.Base(s.Path)] = s.Err
		}
		if s.Identity.Node == 0 || s.Identity.Cluster != cluster {
			continue
		}
		if s.Identity.Bar.Recovery > bar.Recovery {
			bar = s.Identity.Bar
		}
		earlier, _ := salvage.KeptDirs(filepath.Join(s.Path, dataPart), engine.Options{}) // Opening the data will fail likewise.
		data, logs = append(append(data, filepath.Join(s.Path, dataPart)), earlier...), append(logs, filepath.Join(s.Path, logPart))
	}
	seen, err := d.dir.Sighted(cluster)
	return recovery.Kept{Data: d.relative(data), Logs: d.relative(logs), Bar: bar, Seen: seen, Unidentified: unidentified}, err
}

// relative returns those of paths that exist, relative to the node's directory.
func (d recoveryDisk) relative(paths []string) (names []string) {
	for _, path := range paths {
		name, err := filepath.Rel(d.dir.Path(), path)
		if _, statErr := os.Stat(path); err == nil && !os.IsNotExist(statErr) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (d recoveryDisk) OpenData(dir string) (recovery.Archive, error) {
	options := engine.Options{FS: d.cfg.Platform.DataFS, MemoryBytes: archiveMemoryBytes, Logger: d.cfg.Log}
	return salvage.OpenArchive(filepath.Join(d.dir.Path(), dir), options)
}

func (d recoveryDisk) OpenLog(dir string) (*raftlog.Remains, error) {
	return raftlog.OpenRemains(raftlog.Dir(filepath.Join(d.dir.Path(), dir)), raftlog.Options{})
}
