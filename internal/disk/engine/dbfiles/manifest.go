package dbfiles

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The extent file says how much of the newest manifest has been synced. Without
// it, a manifest that has lost its end looks like one that a crash tore, and
// Pebble opens an older state. It is written after each sync but not synced, so
// a power loss may leave it behind. It is never ahead.
const (
	extentName  = "SYNCED"
	extentBytes = 12 // The length, and a checksum of that and the manifest's name.
)

// ExtentPath returns where the extent file of a manifest is.
func ExtentPath(fs vfs.FS, manifest string) string {
	return fs.PathJoin(fs.PathDir(manifest), extentName)
}

func extentSum(fs vfs.FS, manifest string, length []byte) uint32 {
	return crc32.ChecksumIEEE(append([]byte(fs.PathBase(manifest)), length...))
}

// Extent returns the content of the extent file once so much of a manifest has been synced.
func Extent(fs vfs.FS, manifest string, synced int) []byte {
	b := binary.LittleEndian.AppendUint64(nil, uint64(synced))
	return binary.LittleEndian.AppendUint32(b, extentSum(fs, manifest, b))
}

// SyncedBytes returns how much of a manifest is known to have been synced. An extent
// file that is missing, unreadable or torn vouches for nothing.
func SyncedBytes(fs vfs.FS, manifest string) (int64, error) {
	b, err := RetryRead(func() ([]byte, error) {
		file, err := fs.Open(ExtentPath(fs, manifest))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(file)
	})
	if err != nil && !IsMissing(err) && !IsUnreadable(err) {
		return 0, err
	}
	if len(b) != extentBytes || binary.LittleEndian.Uint32(b[8:]) != extentSum(fs, manifest, b[:8]) {
		return 0, nil
	}
	return int64(binary.LittleEndian.Uint64(b)), nil
}

// CurrentManifest returns the manifest that Pebble's newest marker names. A listing can
// miss the marker while it is being replaced, and then the path is empty.
func (in *Inspector) CurrentManifest() (path string, err error) {
	names, err := RetryRead(func() ([]string, error) { return in.FS.List(in.Dir) })
	slices.Sort(names)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.manifest.") {
			path = in.FS.PathJoin(in.Dir, name[strings.LastIndex(name, ".")+1:])
		}
	}
	return path, err
}

// ReadManifest reads all of a manifest from the disk. An err, unlike a fault, says nothing about the file.
func (in *Inspector) ReadManifest(path string, pace func(bytes int) error) (content []byte, fault, err error) {
	r, err := in.openDirect(path, pace)
	if IsMissing(err) || IsUnreadable(err) {
		return nil, err, nil
	} else if err != nil {
		return nil, nil, err
	}
	defer r.file.Close()
	content, fault = io.ReadAll(io.NewSectionReader(r, 0, r.size))
	return content, fault, r.err
}

// VetManifest tells damage from a torn tail. Pebble stops at the first bad record
// without a word, which would undo durable batches and snapshots. Each record is
// synced before the next is written, so no good one can follow a torn one.
func VetManifest(content []byte, synced int64) error {
	good := GoodManifestBytes(content)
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

// GoodManifestBytes returns where the first bad record begins, or else the end.
func GoodManifestBytes(content []byte) (good int64) {
	for records := record.NewReader(bytes.NewReader(content), 0); readRecord(records); {
		good = records.Offset()
	}
	return good
}

func readRecord(records *record.Reader) (ok bool) {
	r, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return err == nil
}
