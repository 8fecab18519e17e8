package salvage

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/engine/blocks"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

// faultyValues is a blob file that is known to be damaged. Pebble searches a bad block for a flipped bit
// at each read, which takes milliseconds. So an Archive first checks each block of such a file by itself, once.
type faultyValues struct {
	name    string
	file    vfs.File
	blocks  blocks.File
	index   *blocks.ValueIndex
	checked map[blob.BlockID]error
}

// openValues leaves a file to Pebble if its index cannot be read.
func (a *Archive) openValues(f dbfiles.File) {
	file, err := a.fs.Open(a.fs.PathJoin(a.dir, f.Name))
	if err != nil {
		return
	}
	v := &faultyValues{name: f.Name, file: file, checked: map[blob.BlockID]error{}}
	v.index, err = v.blocks.Reset(file, f.Size).ValueIndex()
	if err != nil {
		_ = file.Close() // Nothing was written.
		return
	}
	a.faulty[f.BlobID] = v
}

func (a *Archive) forgetValues() {
	for _, v := range a.faulty {
		_ = v.file.Close() // Nothing was written.
	}
	clear(a.faulty)
}

// readValue fails as the iterator's own read would.
func (a *Archive) readValue(it *pebble.Iterator) error {
	if block, found := engine.ValueBlockOf(it); found && a.faulty[block.File] != nil {
		if err := a.faulty[block.File].check(block.ID); err != nil {
			return err
		}
	}
	_, err := it.ValueAndErr()
	return err
}

// check fails only for a block whose content is wrong. A read that fails may pass, and is left to Pebble.
func (v *faultyValues) check(id blob.BlockID) error {
	err, known := v.checked[id]
	if !known {
		if cause := v.blocks.CheckValues(v.index, id); engine.IsDamaged(cause) && !dbfiles.IsUnreadable(cause) {
			err = &dbfiles.DamageError{Path: v.name, Cause: cause}
		}
		v.checked[id] = err
	}
	return err
}
