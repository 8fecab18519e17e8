package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

const (
	// format is the version of all the files of a backup.
	format = 1

	// pageBytes is the size of a page of the index. The index of a large cluster has tens of
	// megabytes, and passes through a node a page at a time.
	pageBytes = 1 << 20
)

// A Span is a ranges.Span whose keys survive JSON, whatever their bytes.
type Span struct {
	Start api.Key `json:"start"`
	End   api.Key `json:"end"` // Empty for no bound.
}

func (s Span) plain() ranges.Span { return ranges.Span{Start: string(s.Start), End: string(s.End)} }

func (s Span) String() string { return s.plain().String() }

// Compare orders spans by their starts.
func (s Span) Compare(other Span) int { return cmp.Compare(s.Start, other.Start) }

// Counts are how much data a part or a backup holds.
type Counts struct {
	Keys     int64 `json:"keys"`
	Expiring int64 `json:"expiring"` // Keys that have a time to live.
	Bytes    int64 `json:"bytes"`    // Of keys and values, before compression.
}

// Add adds more to c.
func (c *Counts) Add(more Counts) {
	c.Keys += more.Keys
	c.Expiring += more.Expiring
	c.Bytes += more.Bytes
}

// A Summary describes a backup to people. Its times are from the wall clock of the machine that
// ran the command.
type Summary struct {
	ID      ID        `json:"id"`
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"`
	Ended   time.Time `json:"ended"`
	Instant time.Time `json:"instant,omitzero"` // When all keys held these values together. It is zero if they may never have.
	Counts
}

// An Index says where each key of a backup is.
type Index struct {
	// Splits are the keys at which ranges started when the backup began.
	Splits []api.Key `json:"splits"`
	Parts  []Part    `json:"parts"`
}

// A Manifest describes a complete backup.
//
// Invariants, which Save and Load check:
//  1. The spans of all parts hold every possible key exactly once.
//  2. The parts' counts add up to the summary's.
type Manifest struct {
	Summary
	Index
	pages []File // Of the index. Set by Save and Load.
}

// DateOf returns the date from which the times to live in p count. A part that has none was read before its backup ended.
func (m *Manifest) DateOf(p Part) time.Time {
	if p.Date.IsZero() {
		return m.Ended
	}
	return p.Date
}

func (m *Manifest) validate() error {
	var spans []Span
	var total Counts
	for _, p := range m.Parts {
		if !Owns(p.Name) || p.Size > MaxFileBytes || !slices.IsSortedFunc(p.Spans, Span.Compare) {
			return damaged("its entry for %q makes no sense", p.Name)
		}
		spans = append(spans, p.Spans...)
		total.Add(p.Counts)
	}
	if total != m.Counts {
		return damaged("its parts hold %d keys of %d bytes, and should hold %d of %d", total.Keys, total.Bytes, m.Keys, m.Bytes)
	}
	return checkTiling(spans)
}

func checkTiling(spans []Span) error {
	slices.SortFunc(spans, Span.Compare)
	var covered api.Key // Every key below this is in an earlier span.
	for i, s := range spans {
		switch {
		case s.Start > covered:
			return damaged("no part holds %v", Span{covered, s.Start})
		case s.Start < covered, s.End == "" && i < len(spans)-1, s.End != "" && s.End <= s.Start:
			return damaged("%v overlaps another span, or is empty", s)
		}
		covered = s.End
	}
	if covered != "" || len(spans) == 0 {
		return damaged("no part holds %v", Span{Start: covered})
	}
	return nil
}

// Sizes are the files that a directory holds, with their sizes.
type Sizes map[string]int64

// CheckPresent returns an error unless every part is in the directory, at its full size.
func (m *Manifest) CheckPresent(present Sizes) error {
	for _, p := range m.Parts {
		if size, found := present[p.Name]; !found {
			return damaged("%s is missing", p.Name)
		} else if size != p.Size {
			return damaged("%s has %d bytes, and should have %d", p.Name, size, p.Size)
		}
	}
	return nil
}

// Leftovers returns the files of the directory that are no part of the backup, which must have been saved.
func (m *Manifest) Leftovers(present Sizes) (names []string) {
	used := map[string]bool{ManifestName: true}
	for _, page := range m.pages {
		used[page.Name] = true
	}
	for _, p := range m.Parts {
		used[p.Name] = true
	}
	for name := range present {
		if !used[name] && !strings.HasPrefix(name, replacesPrefix) {
			names = append(names, name)
		}
	}
	return names
}

// Files reads and writes the small files of one backup's directory. Write is atomic and durable.
type Files interface {
	Read(ctx context.Context, name string) ([]byte, error)
	Write(ctx context.Context, name string, content []byte) error
}

// A head is what manifest.json says.
type head struct {
	Format int `json:"format"`
	Summary
	Index []File `json:"index"`
}

// seal returns the content of manifest.json, given its head.
func seal(encoded []byte) []byte {
	return fmt.Appendf(nil, "{\"sha256\": %q, \"backup\": %s}\n", Describe("", encoded).SHA256, encoded)
}

// Save writes the index and then the manifest, which completes the backup.
func (m *Manifest) Save(ctx context.Context, files Files) error {
	if err := m.validate(); err != nil {
		return err
	}
	index, err := json.Marshal(m.Index)
	if err != nil {
		return err
	}
	m.pages = nil
	for page := range slices.Chunk(index, pageBytes) {
		file := Describe(fmt.Sprintf("index-%s-%x", m.ID, len(m.pages)), page)
		if err := files.Write(ctx, file.Name, page); err != nil {
			return err
		}
		m.pages = append(m.pages, file)
	}
	return m.writeHead(ctx, files, ManifestName)
}

func (m *Manifest) writeHead(ctx context.Context, files Files, name string) error {
	encoded, err := json.MarshalIndent(head{Format: format, Summary: m.Summary, Index: m.pages}, "", "  ")
	if err != nil {
		return err
	}
	return files.Write(ctx, name, seal(encoded))
}

// Replace keeps a copy of the saved manifest for each earlier try that has written its index. That try's
// manifest may still be on its way, and not all storage can refuse it. LoadLatest then goes by the copy.
func (m *Manifest) Replace(ctx context.Context, files Files, present Sizes) error {
	for name := range present {
		if id, first := indexOf(name); first && id != m.ID {
			if err := m.writeHead(ctx, files, replacesPrefix+string(id)); err != nil {
				return err
			}
		}
	}
	return nil
}

func readHead(ctx context.Context, files Files, name string) (h head, err error) {
	content, err := files.Read(ctx, name)
	if err != nil {
		return h, err
	}
	var sealed struct{ Backup json.RawMessage }
	if json.Unmarshal(content, &sealed) != nil || !bytes.Equal(seal(sealed.Backup), content) {
		return h, damaged("%s does not match its checksum", name)
	}
	if err := json.Unmarshal(sealed.Backup, &h); h.Format != format {
		return h, fmt.Errorf("the backup has format %d, and this version reads only format %d; use the version that wrote it", h.Format, format)
	} else if err != nil {
		return h, damaged("%s: %v", name, err)
	}
	return h, nil
}

// Load reads and checks the manifest and the index. It does not look at the parts.
func Load(ctx context.Context, files Files) (*Manifest, error) { return LoadLatest(ctx, files, nil) }

// LoadLatest is Load, for the backup that has replaced the manifest's if the files that are present show one.
func LoadLatest(ctx context.Context, files Files, present Sizes) (*Manifest, error) {
	h, err := readHead(ctx, files, ManifestName)
	if later := replacesPrefix + string(h.ID); err == nil && present[later] > 0 {
		h, err = readHead(ctx, files, later)
	}
	if err != nil {
		return nil, err
	}
	var index []byte
	for _, file := range h.Index {
		page, err := files.Read(ctx, file.Name)
		if err == nil {
			err = file.Check(page)
		}
		if err != nil {
			return nil, err
		}
		index = append(index, page...)
	}
	m := &Manifest{Summary: h.Summary, pages: h.Index}
	if err := json.Unmarshal(index, &m.Index); err != nil {
		return nil, damaged("its index: %v", err)
	}
	return m, m.validate()
}
