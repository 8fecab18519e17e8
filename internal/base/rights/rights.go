// Package rights says which keys a credential with the role limited may use. The ports ask it, and nothing below them knows.
package rights

import (
	"fmt"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Rights are immutable. The zero Rights allow nothing.
type Rights struct {
	Name               string
	Readable, Writable ranges.Spans // The first includes the second.
	Version            uint64       // Of the member list that they are from. It is not encoded.
}

// New returns the rights to keys with these prefixes.
func New[Prefix ~string](name string, read, write []Prefix) *Rights {
	var spans []ranges.Span
	add := func(prefixes []Prefix) ranges.Spans {
		for _, prefix := range prefixes {
			spans = append(spans, ranges.Prefixed(string(prefix)))
		}
		return ranges.Union(spans...)
	}
	writable := add(write)
	return &Rights{Name: name, Readable: add(read), Writable: writable}
}

// A Use is what is done to a key.
type Use bool

// To write includes to read, since many writes answer with what they have found.
const Read, Write Use = false, true

func (u Use) String() string {
	if u == Write {
		return "write"
	}
	return "read"
}

// Spans returns the keys that may be used so.
func (r *Rights) Spans(use Use) *ranges.Spans {
	if use == Write {
		return &r.Writable
	}
	return &r.Readable
}

// NotYetKnown is why a node that has just started, or is cut off, has a limited credential try again.
const NotYetKnown = "this node has yet to hear of the latest grants"

// A Denial says what a credential may not do. It names only what the caller has sent.
type Denial string

func (d Denial) Error() string { return string(d) }

// Deny returns the Denial of a deed, such as "use this command".
func (r *Rights) Deny(deed string) error {
	if len(r.Readable) == 0 {
		return Denial(fmt.Sprintf("%s may not %s, and has no grant at all: see `drover grant`", r.Name, deed))
	}
	return Denial(fmt.Sprintf("%s may not %s", r.Name, deed))
}

// CheckKey returns a Denial unless key may be used so.
func (r *Rights) CheckKey(use Use, key []byte) error {
	if r.Spans(use).Contains(codec.View(key)) {
		return nil
	}
	return r.Deny(fmt.Sprintf("%v the key %.100q", use, string(key)))
}

// CheckSpan is CheckKey for start, and all keys from there up to but not including end. An empty end is no bound.
func (r *Rights) CheckSpan(use Use, start, end []byte) error {
	span := ranges.Span{Start: codec.View(start), End: codec.View(end)}
	if r.Spans(use).Covers(span) {
		return nil
	} else if len(end) == 0 {
		return r.Deny(fmt.Sprintf("%v all keys from %.100q on", use, string(start)))
	}
	return r.Deny(fmt.Sprintf("%v all keys from %.100q to %.100q", use, string(start), string(end)))
}

// Logged returns as much of a key as an audit shows, which is all of any prefix.
func Logged(key []byte) string {
	const most = 300
	if len(key) > most {
		return string(key[:most]) + "..."
	}
	return string(key)
}

// Append appends r's encoding to b.
func (r *Rights) Append(b []byte) []byte {
	b = codec.AppendBytes(b, r.Name)
	for _, spans := range []ranges.Spans{r.Readable, r.Writable} {
		b = codec.AppendCount(b, len(spans))
		for _, s := range spans {
			b = codec.AppendBytes(codec.AppendBytes(b, s.Start), s.End)
		}
	}
	return b
}

// Decode reads rights, which alias the input.
func Decode(in *codec.Reader) *Rights {
	spans := func() (set ranges.Spans) {
		for n := in.Count(); n > 0 && in.Err() == nil; n-- {
			set = append(set, ranges.Span{Start: codec.View(in.Bytes()), End: codec.View(in.Bytes())})
		}
		return set
	}
	return &Rights{Name: codec.View(in.Bytes()), Readable: spans(), Writable: spans()}
}
