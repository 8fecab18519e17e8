package storage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsDamaged reports whether err says that the files are not what was written.
// A store with damaged files must not serve or vote again.
func IsDamaged(err error) bool {
	return errors.Is(err, pebble.ErrCorruption) || pebble.IsCorruptionError(err)
}

// lostFiles reports whether Pebble failed to open because a file is missing, or
// a table is not the size that it was. It marks neither as corruption, and gives
// the second nothing but its text.
func lostFiles(err error) bool {
	return errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, os.ErrNotExist) ||
		(err != nil && strings.Contains(err.Error(), "object size mismatch"))
}

// noteDamage stops the DB if a read met damage, and returns the read's best
// explanation. Pebble's own listener is not told of damage in separated values.
func (db *DB) noteDamage(err error) error {
	if err == nil {
		return nil
	} else if IsDamaged(err) {
		return db.fail(err)
	}
	return cmp.Or(db.Err(), err)
}

// checkBlobsExist does for files of separated values what Pebble does only for
// tables. Its first read from a missing one would panic.
func (db *DB) checkBlobsExist() error {
	// Compactions have begun, and Pebble takes a version apart once it is replaced.
	// Only an iterator holds one, with its files, and it does not say which.
	version := db.pebble.DebugCurrentVersion()
	hold, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	if db.pebble.DebugCurrentVersion() != version {
		return errors.Join(hold.Close(), db.checkBlobsExist())
	}
	present := map[uint64]bool{}
	for _, object := range db.pebble.ObjProvider().List() {
		present[uint64(object.DiskFileNum)] = true
	}
	for blob := range version.BlobFiles.All() {
		if file := blob.Physical.FileNum; !present[uint64(file)] {
			return closeIter(hold, fmt.Errorf("%w: %v.blob is missing", pebble.ErrCorruption, file))
		}
	}
	return hold.Close()
}

// Open looks for the damage that Pebble would overlook or panic at.
func (fs *carefulFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if isManifest(fs, name) {
		synced, err := fs.syncedBytes(name)
		if err != nil {
			return nil, err
		}
		if err := fs.vet(name, func(file vfs.File) error { return vetManifest(file, synced) }); err != nil {
			return nil, err
		}
	} else if isBlob(name) {
		if err := fs.vet(name, vetBlobFooter); IsDamaged(err) || errors.Is(err, os.ErrNotExist) {
			_ = fs.db.fail(fmt.Errorf("%w in %s: %w", pebble.ErrCorruption, name, err))
			// Pebble 2.1 panics if this error is one that it knows for damage.
			return nil, fmt.Errorf("%s is unusable", name)
		} else if err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Open(name, opts...)
	if err == nil && isBlob(name) {
		file = &blobFile{file, name, fs.db}
	}
	return file, err
}

// A blobFile is a file of separated values, open for reading. Pebble 2.1 panics
// if its rewrite of one reads a bad block or gets an error, on a goroutine of its
// own and before it tells a listener. So the rewrite never returns from that read.
type blobFile struct {
	vfs.File
	name string
	db   *DB
}

func (f *blobFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if !f.db.rewriting.Load() {
		return n, err
	}
	trouble := err
	if err == nil && len(p) >= block.TrailerLen {
		handle := block.Handle{Offset: uint64(offset), Length: uint64(len(p) - block.TrailerLen)}
		trouble = block.ValidateChecksum(block.ChecksumTypeCRC32c, p, handle)
	}
	if trouble != nil && rewriteIsReadingBlock() {
		f.db.halt(fmt.Errorf("rewrite %s: %w", f.name, trouble))
	}
	return n, err
}

// rewriteIsReadingBlock asks the stack, as nothing else tells who is reading.
// Any other reader copes with an error, and has a caller that waits for it. The
// rewrite also reads the footer, which is no block.
func rewriteIsReadingBlock() bool {
	stack := debug.Stack()
	return bytes.Contains(stack, []byte("blob.(*FileRewriter).")) && bytes.Contains(stack, []byte("block.(*Reader).Read("))
}

func (fs *carefulFS) vet(name string, check func(vfs.File) error) error {
	file, err := fs.FS.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return check(file)
}

func vetBlobFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// vetManifest tells damage from a torn tail. Pebble stops at the first bad record
// without a word, which would undo durable batches and snapshots. Each record is
// synced before the next is written, so no good one can follow a torn one.
func vetManifest(file vfs.File, synced int64) error {
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	var good int64
	for records := record.NewReader(bytes.NewReader(content), 0); readRecord(records); {
		good = records.Offset()
	}
	if good < synced {
		return fmt.Errorf("%w: the manifest is good up to byte %d, but was synced up to %d", pebble.ErrCorruption, good, synced)
	}
	// A record that fits one chunk is [checksum, 4 bytes][length, 2][1][payload].
	const headerBytes, wholeRecord = 7, 1
	for rest := content[good:]; len(rest) > headerBytes; rest = rest[1:] {
		end := headerBytes + int(binary.LittleEndian.Uint16(rest[4:]))
		if rest[6] == wholeRecord && end <= len(rest) && readRecord(record.NewReader(bytes.NewReader(rest[:end]), 0)) {
			return fmt.Errorf("%w: the manifest has a bad record after byte %d, and good ones after it", pebble.ErrCorruption, good)
		}
	}
	return nil
}

func readRecord(records *record.Reader) (ok bool) {
	r, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return err == nil
}
