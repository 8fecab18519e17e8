package engine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
	"github.com/drover-kv/drover/internal/disk/engine/interval"
)

// pinVersion returns an iterator of r, and the version of the store's files that it reads. Pebble takes a version
// apart once it is replaced. Only an iterator holds one, and it does not say which. Nor does Pebble export the type.
func pinVersion[V comparable](current func() V, r pebble.Reader, bounds *pebble.IterOptions) (V, *pebble.Iterator, error) {
	for {
		version := current()
		it, err := r.NewIter(bounds)
		if err != nil || current() == version {
			return version, it, err
		}
		if err := it.Close(); err != nil {
			return version, nil, err
		}
	}
}

func blobName(number uint64) string { return fmt.Sprintf("%06d.blob", number) }

// liveFiles returns the files in the order of their numbers. A large storage has millions of
// references to blob files, so their users are listed only for a salvage.
func (db *DB) liveFiles() ([]dbfiles.File, error) {
	version, hold, err := pinVersion(db.pebble.DebugCurrentVersion, db.pebble, nil)
	if err != nil {
		return nil, err
	}
	files, blobUsers := map[uint64]dbfiles.File{}, map[uint64][]interval.Interval{}
	for _, level := range version.Levels {
		for table := range level.All() {
			bounds := interval.Of(string(table.Smallest().UserKey), string(table.Largest().UserKey)+"\x00")
			number := table.TableBacking.DiskFileNum
			files[uint64(number)] = dbfiles.File{
				Name: fmt.Sprintf("%v.sst", number), Number: uint64(number), Size: int64(table.TableBacking.Size),
				Virtual: table.Virtual, Users: append(files[uint64(number)].Users, bounds),
			}
			if !db.bare {
				continue
			}
			for _, reference := range table.BlobReferences {
				blobUsers[uint64(reference.FileID)] = append(blobUsers[uint64(reference.FileID)], bounds)
			}
		}
	}
	for blob := range version.BlobFiles.All() {
		number := blob.Physical.FileNum
		files[uint64(number)] = dbfiles.File{
			Name: blobName(uint64(number)), Number: uint64(number), Size: int64(blob.Physical.Size),
			BlobID: uint64(blob.FileID), Users: blobUsers[uint64(blob.FileID)],
		}
	}
	for number, f := range files {
		f.Copied = dbfiles.IsTable(f.Name) && !f.Virtual && needsCopy(f.Users[0])
		files[number] = f
	}
	byNumber := func(a, b dbfiles.File) int { return cmp.Compare(a.Number, b.Number) }
	return slices.SortedFunc(maps.Values(files), byNumber), hold.Close()
}

// isLive reports whether f is still in use. If so it has been all along, as numbers are not reused.
func (db *DB) isLive(f dbfiles.File) bool {
	files, _ := db.liveFiles() // It fails only if Pebble is closed.
	return slices.ContainsFunc(files, func(live dbfiles.File) bool { return live.Number == f.Number })
}
