package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// On disk, the log is a chain of segment files and one mark file.
//
//	segment = frame...                    the last frame names the next file
//	frame   = header record... padding    what one sync wrote
//	record  = length fields entry...      one atomic change to one group
//	entry   = checksum length term type data
//
// A frame's header holds its own Position under a salted checksum, so neither
// the former content of a recycled file nor a client's value can pass for one.
//
// The frame's checksum covers everything but the entries' payloads, and each entry's
// covers that entry. So a bad payload says nothing against the records around it,
// and no payload is summed twice. The header also has a second checksum of the same bytes, of another
// kind, which only a mend looks at. Version 0.1.0 ignores it, and writes zero in its place.
const (
	formatVersion = 3 // See sector.go.
	plainVersion  = 2 // Its files hold the frames as they are.

	// Frames start at multiples of their header's size, so that a header lies
	// within one sector and is never torn.
	headerBytes      = 32
	entryHeaderBytes = 17
	markBytes        = 32

	markName      = "MARK"
	segmentSuffix = ".seg"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A salt is a random number that seeds all of one log's checksums. Clients never learn it.
type salt uint32

func (s salt) sum(at Position, b []byte) uint32 {
	return crc32.Update(uint32(s)^uint32(at), castagnoli, b)
}

// frameStart returns where the frame begins that follows one ending at end, in format 2.
func frameStart(end Position) Position { return (end + headerBytes - 1) &^ (headerBytes - 1) }

// A fileNumber names a segment file. It says nothing about the file's place in
// the chain, so recycling needs no rename. Zero is no file.
type fileNumber uint32

func (n fileNumber) name() string { return fmt.Sprintf("%08d%s", n, segmentSuffix) }

func parseFileName(name string) (fileNumber, bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return fileNumber(n), err == nil && n != 0 && fileNumber(n).name() == name
}

// A mark says where the log begins, and how far it is known to reach. It is
// never a frame ahead. In format 2 it is synced after every frame, and before that frame counts as synced.
// In format 3 it follows only a frame that frees a segment, and catches up when the log is idle.
// Version 0.1.0 rarely synced it, so a mark which that left may be old.
type mark struct {
	salt      salt
	firstFile fileNumber
	first     Position
	synced    Position
	stamped   bool // The log may have files in format 3.
}

func (m mark) encode() []byte {
	b := make([]byte, markBytes)
	le.PutUint32(b[4:], plainVersion)
	if m.stamped {
		le.PutUint32(b[4:], formatVersion)
	}
	le.PutUint32(b[8:], uint32(m.salt))
	le.PutUint32(b[12:], uint32(m.firstFile))
	le.PutUint64(b[16:], uint64(m.first))
	le.PutUint64(b[24:], uint64(m.synced))
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

func decodeMark(b []byte) (mark, error) {
	if le.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return mark{}, fmt.Errorf("%w: %s is missing or fails its checksum", ErrDamaged, markName)
	}
	v := le.Uint32(b[4:])
	if v != plainVersion && v != formatVersion {
		return mark{}, fmt.Errorf("format version %d is unknown to this build, which reads %d and %d", v, plainVersion, formatVersion)
	}
	return mark{
		salt:      salt(le.Uint32(b[8:])),
		firstFile: fileNumber(le.Uint32(b[12:])),
		first:     Position(le.Uint64(b[16:])),
		synced:    Position(le.Uint64(b[24:])),
		stamped:   v == formatVersion,
	}, nil
}

// seal fills in the checksums of f's entries, and f's header.
func (s salt) seal(f frame, next fileNumber) {
	for _, offset := range f.entries {
		e, at := f.entry(offset)
		le.PutUint32(e, s.sum(at, e[4:]))
	}
	le.PutUint32(f.bytes[4:], s.sumAroundPayloads(f))
	le.PutUint64(f.bytes[8:], uint64(f.start))
	le.PutUint64(f.bytes[16:], uint64(len(f.bytes)-headerBytes))
	le.PutUint32(f.bytes[24:], uint32(next))
	le.PutUint32(f.bytes[28:], f.secondSum())
	le.PutUint32(f.bytes, s.sum(f.start, f.bytes[4:headerBytes]))
}

// sumAroundPayloads returns the checksum of f's records and entry headers.
func (s salt) sumAroundPayloads(f frame) uint32 {
	return f.addAroundPayloads(s.sum(f.start, nil), castagnoli)
}

// secondSum covers those too, and the fields of f's header.
func (f *frame) secondSum() uint32 {
	return f.addAroundPayloads(crc32.ChecksumIEEE(f.bytes[4:28]), crc32.IEEETable)
}

func (f *frame) addAroundPayloads(sum uint32, table *crc32.Table) uint32 {
	from := headerBytes
	for _, offset := range f.entries {
		sum = crc32.Update(sum, table, f.bytes[from:offset+entryHeaderBytes])
		from = offset + len(readEntry(f.bytes[offset:]))
	}
	return crc32.Update(sum, table, f.bytes[from:])
}

// rewind undoes what one byte of zeros does to the register of a Castagnoli checksum.
func rewind(register uint32) uint32 {
	for range 8 {
		if register>>31 == 0 {
			register <<= 1
		} else {
			register = (register^crc32.Castagnoli)<<1 | 1
		}
	}
	return register
}

// claimedPosition returns where the header at the front of b says that it is.
func claimedPosition(b []byte) Position { return Position(le.Uint64(b[8:])) }

// isHeader reports whether b begins with a header that was written at at.
func (s salt) isHeader(b []byte, at Position) bool {
	return len(b) >= headerBytes && claimedPosition(b) == at && le.Uint32(b) == s.sum(at, b[4:headerBytes])
}

// claimedBytes returns the size of the frame whose header is at the front of b.
func claimedBytes(b []byte) uint64 { return headerBytes + le.Uint64(b[16:]) }

// readFrame returns the frame at the front of b, if all of it but its payloads is
// known to be as it was written.
func (s salt) readFrame(b []byte, at Position) (f frame, next fileNumber, ok bool) {
	if !s.isHeader(b, at) || le.Uint64(b[16:]) > uint64(len(b)-headerBytes) {
		return frame{}, 0, false
	}
	f = frame{start: at, bytes: b[:claimedBytes(b)]}
	if !f.findEntries() || le.Uint32(b[4:]) != s.sumAroundPayloads(f) {
		return frame{}, 0, false
	}
	return f, fileNumber(le.Uint32(b[24:])), true
}

// findEntries sets f.entries from f.bytes, and reports whether those are well formed.
func (f *frame) findEntries() bool {
	for offset := headerBytes; offset < len(f.bytes); {
		rec, size, ok := readRecord(f.bytes[offset:])
		if !ok {
			return false
		}
		offset += size
		for range rec.entries {
			e := readEntry(f.bytes[offset:])
			if e == nil {
				return false
			}
			f.entries = append(f.entries, offset)
			offset += len(e)
		}
	}
	return true
}

// badPayloads returns the positions of f's entries that fail their checksums, in order.
func (s salt) badPayloads(f frame) (bad []Position) {
	for _, offset := range f.entries {
		if e, at := f.entry(offset); !e.intact(s, at) {
			bad = append(bad, at)
		}
	}
	return bad
}

type recordKind uint8

const (
	appendRecord    recordKind = iota // Replaces the entries after prev.
	resetRecord                       // Replaces all entries.
	pieceRecord                       // Holds some entries of a relocation, and changes nothing yet.
	relocatedRecord                   // Holds the last entries of a relocation, and replaces all entries with the relocation's.
)

func (k recordKind) isRelocation() bool { return k >= pieceRecord }

// A record repeats the group's whole state and the entry that its own entries
// follow. Replay can therefore start at any segment, and truncating a group
// needs no record at all.
type record struct {
	kind     recordKind
	group    ranges.RangeID
	state    State
	prev     ranges.Index
	prevTerm ranges.Term
	entries  uint32
	resumes  bool // For a relocation: an earlier piece holds the entries through prev.
}

const (
	removedFlag = 1 << iota
	backedFlag
)

func (s *State) flags() (flags byte) {
	if s.Removed {
		flags |= removedFlag
	}
	if s.Backed {
		flags |= backedFlag
	}
	return flags
}

func (r *record) append(b []byte) []byte {
	start := len(b)
	b = append(b, 0, byte(r.kind))
	b = codec.AppendUint(b, r.group)
	b = codec.AppendUint(b, r.state.Replica)
	b = append(b, r.state.flags())
	b = codec.AppendUint(b, r.state.Term)
	b = codec.AppendUint(b, r.state.Vote)
	b = codec.AppendUint(b, r.state.Commit)
	b = codec.AppendUint(b, r.prev)
	b = codec.AppendUint(b, r.prevTerm)
	b = codec.AppendUint(b, r.entries)
	if r.kind.isRelocation() {
		b = codec.AppendBool(b, r.resumes)
	}
	if len(r.state.Receipt) > maxReceiptBytes {
		panic("raftlog: a receipt is too long")
	}
	b = append(b, r.state.Receipt...)
	b[start] = byte(len(b) - start)
	return b
}

// readRecord reads the fields at the front of b, and returns their size.
func readRecord(b []byte) (rec record, size int, ok bool) {
	size = int(b[0])
	if size == 0 || size > len(b) {
		return record{}, 0, false
	}
	r := codec.NewReader(b[1:size])
	kind, group, replica, flags := codec.Uint[recordKind](r), codec.Uint[ranges.RangeID](r), codec.Uint[ranges.ReplicaID](r), codec.Uint[byte](r)
	rec = record{
		kind:  kind,
		group: group,
		state: State{
			Replica: replica,
			Removed: flags&removedFlag != 0,
			Backed:  flags&backedFlag != 0,
			Term:    codec.Uint[ranges.Term](r),
			Vote:    codec.Uint[ranges.ReplicaID](r),
			Commit:  codec.Uint[ranges.Index](r),
		},
		prev:     codec.Uint[ranges.Index](r),
		prevTerm: codec.Uint[ranges.Term](r),
		entries:  codec.Uint[uint32](r),
	}
	if rec.kind.isRelocation() {
		rec.resumes = r.Bool()
	}
	rec.state.Receipt = string(r.Rest())
	return rec, size, r.Close() == nil && rec.kind <= relocatedRecord
}

// An encodedEntry is exactly one entry's bytes. Its checksum is filled in by the
// Batch, just before it is written.
type encodedEntry []byte

// lostKind is the type of the empty entry that a relocation writes in place of a lost one.
const lostKind raftpb.EntryType = 0xff

func appendEntry(b []byte, e *raftpb.Entry) []byte {
	b = le.AppendUint32(b, 0)
	b = le.AppendUint32(b, uint32(len(e.GetData())))
	b = le.AppendUint64(b, e.GetTerm())
	b = append(b, byte(e.GetType()))
	return append(b, e.GetData()...)
}

// readEntry returns the entry at the front of b, or nil if it is cut short.
func readEntry(b []byte) encodedEntry {
	if len(b) < entryHeaderBytes || int(le.Uint32(b[4:])) > len(b)-entryHeaderBytes {
		return nil
	}
	size := entryHeaderBytes + int(le.Uint32(b[4:]))
	return b[:size:size]
}

func (e encodedEntry) term() ranges.Term               { return ranges.Term(le.Uint64(e[8:])) }
func (e encodedEntry) kind() raftpb.EntryType          { return raftpb.EntryType(e[16]) }
func (e encodedEntry) data() []byte                    { return e[entryHeaderBytes:] }
func (e encodedEntry) intact(s salt, at Position) bool { return le.Uint32(e) == s.sum(at, e[4:]) }
