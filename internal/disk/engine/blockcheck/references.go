package blockcheck

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/drover-kv/drover/internal/disk/engine/blocks"
)

// ReferencedBlocks returns the blocks that a table needs of one of the blob files that it refers to. A rewrite of that file goes by the same list.
func ReferencedBlocks(r io.ReaderAt, size int64, opts sstable.ReaderOptions, reference int) (needed []blob.BlockID, _ error) {
	reader, err := sstable.NewReader(context.Background(), new(blocks.File).Reset(r, size), opts)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	index, err := reader.ReadBlobRefIndexBlock(context.Background(), block.NoReadEnv)
	if err != nil {
		return nil, err
	}
	defer index.Release()
	var decoder colblk.ReferenceLivenessBlockDecoder
	decoder.Init(index.BlockData())
	for _, live := range sstable.DecodeBlobRefLivenessEncoding(decoder.LivenessAtReference(reference)) {
		needed = append(needed, live.BlockID)
	}
	return needed, nil
}

// BlobBlocks returns the first fault that a reader of those blocks of a blob file would meet.
func BlobBlocks(r io.ReaderAt, size int64, needed []blob.BlockID) error {
	f := new(blocks.File).Reset(r, size)
	index, err := f.ValueIndex()
	for i := 0; err == nil && i < len(needed); i++ {
		err = f.CheckValues(index, needed[i])
	}
	return err
}
