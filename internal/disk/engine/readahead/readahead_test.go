package readahead

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const blockBytes = 2000

var content = func() []byte {
	b := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// A disk counts the reads of its files, which all hold content.
type disk struct {
	vfs.File
	reads, bytes atomic.Int64
	badByte      int64 // Zero for none.
}

func (d *disk) ReadAt(p []byte, offset int64) (int, error) {
	d.reads.Add(1)
	d.bytes.Add(int64(len(p)))
	if d.badByte > 0 && offset <= d.badByte && d.badByte < offset+int64(len(p)) {
		return 0, syscall.EIO
	}
	return bytes.NewReader(content).ReadAt(p, offset)
}

func (d *disk) Close() error { return nil }

func (d *disk) open(pool *Pool, count int) (files []vfs.File) {
	for range count {
		files = append(files, pool.Wrap(d, int64(len(content))))
	}
	return files
}

func read(t *testing.T, f vfs.File, offset, length int) {
	t.Helper()
	p := make([]byte, length)
	if n, err := f.ReadAt(p, int64(offset)); n != length || err != nil || !bytes.Equal(p, content[offset:][:length]) {
		t.Errorf("%d bytes at %d: got %d, %v, or other bytes", length, offset, n, err)
	}
}

// merge reads files as a compaction does: side by side, and the index again before each block.
func merge(t *testing.T, files []vfs.File) (blocks int64) {
	index := len(content) - 2*blockBytes
	for offset := 0; offset+blockBytes <= index; offset += blockBytes {
		for _, f := range files {
			read(t, f, index, blockBytes)
			read(t, f, offset, blockBytes)
			blocks++
		}
	}
	return blocks
}

func TestRunsInManyFilesTakeFewReads(t *testing.T) {
	var d disk
	blocks := merge(t, d.open(NewPool(8<<20), 20))
	if d.reads.Load() > blocks/30 || d.bytes.Load() > blocks*blockBytes*11/10 {
		t.Errorf("%d blocks took %d reads of %d bytes", blocks, d.reads.Load(), d.bytes.Load())
	}
}

func TestRunsShareASmallPool(t *testing.T) {
	for _, share := range []int64{12 << 10, 24 << 10, 48 << 10, 96 << 10} {
		var d disk
		const files = 40
		asked := merge(t, d.open(NewPool(files*(share+4<<10)), files)) * blockBytes // The indexes take some too.
		if d.bytes.Load() > 2*asked || asked/d.reads.Load() < share/4 {
			t.Errorf("with %d bytes for each run, %d bytes took %d reads of %d", share, asked, d.reads.Load(), d.bytes.Load())
		}
	}
}

func TestScatteredReadsFetchNothingMore(t *testing.T) {
	var d disk
	f := d.open(NewPool(8<<20), 1)[0]
	for i := range 50 {
		read(t, f, i*17%50*10*blockBytes, blockBytes)
	}
	if d.bytes.Load() != 50*blockBytes {
		t.Errorf("fetched %d bytes", d.bytes.Load())
	}
}

func TestABadSectorAheadIsReported(t *testing.T) {
	d := disk{badByte: 3 * blockBytes}
	f := d.open(NewPool(8<<20), 1)[0]
	read(t, f, 0, blockBytes)
	for range 2 {
		if _, err := f.ReadAt(make([]byte, blockBytes), blockBytes); !errors.Is(err, syscall.EIO) {
			t.Errorf("got %v", err)
		}
	}
}

func TestInASalvageABadSectorFailsOnlyItsOwnBlock(t *testing.T) {
	d, pool := disk{badByte: 100*blockBytes + 7}, NewPool(8<<20)
	pool.Salvage = true
	f := d.open(pool, 1)[0]
	for block := range 200 {
		if block != 100 {
			read(t, f, block*blockBytes, blockBytes)
		} else if _, err := f.ReadAt(make([]byte, blockBytes), 100*blockBytes); !errors.Is(err, syscall.EIO) {
			t.Errorf("the bad block gave %v", err)
		}
	}
}

// checkInvariants must be given all the files of the pool.
func checkInvariants(t *testing.T, pool *Pool, files []vfs.File) {
	t.Helper()
	pool.mu.Lock()
	defer pool.mu.Unlock()
	buffers, bytes := 0, int64(0)
	for _, f := range files {
		for _, r := range f.(*file).runs {
			if listed := r.place != nil && r.place.Value == r; listed != (r.buffer != nil) {
				t.Errorf("a run is listed: %v, but has a buffer: %v", listed, !listed)
			} else if listed {
				buffers, bytes = buffers+1, bytes+int64(cap(*r.buffer))
			}
		}
	}
	if buffers != pool.buffered.Len() || bytes != pool.bytes || bytes > pool.limit {
		t.Errorf("%d buffers hold %d bytes; the pool counts %d and %d, and may hold %d", buffers, bytes, pool.buffered.Len(), pool.bytes, pool.limit)
	}
}

func TestAnyReadsGetTheRightBytesWithinTheLimit(t *testing.T) {
	var d disk
	pool := NewPool(300 << 10)
	files := d.open(pool, 3)
	var readers sync.WaitGroup
	for seed := range 8 {
		readers.Go(func() {
			rng, offset := rand.New(rand.NewPCG(uint64(seed), 0)), 0
			for range 3000 {
				length := 1 + rng.IntN(1<<rng.IntN(19))
				offset = min(max(offset+rng.IntN(6000)-2000, 0)%len(content), len(content)-length)
				read(t, files[seed%len(files)], offset, length)
				offset += rng.IntN(2) * length
				checkInvariants(t, pool, files)
			}
		})
	}
	readers.Wait()
	for _, f := range files {
		_ = f.Close()
	}
	if pool.bytes != 0 || pool.buffered.Len() != 0 {
		t.Errorf("closed files still hold %d bytes in %d buffers", pool.bytes, pool.buffered.Len())
	}
}
