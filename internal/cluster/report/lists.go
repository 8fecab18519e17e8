package report

import (
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// Routes is a list of routes, as a message of its own.
type Routes []ranges.Route

// Append appends l's encoding to b.
func (l *Routes) Append(b []byte) []byte { return appendList(b, *l, ranges.Route.Append) }

// Read reads l from in.
func (l *Routes) Read(in *codec.Reader) { *l = readList(in, ranges.ReadRoute) }

// Ranges is a list of ranges with their sizes, rates and missing voters, as a message of its own.
type Ranges []ranges.Report

// Append appends l's encoding to b.
func (l *Ranges) Append(b []byte) []byte {
	return appendList(b, *l, func(r ranges.Report, b []byte) []byte {
		b = appendRate(appendRate(codec.AppendInt(r.Route.Append(b), r.Bytes), r.WritesPerS), r.ReadsPerS)
		return appendVerdicts(b, r.Voters)
	})
}

// Read reads l from in.
func (l *Ranges) Read(in *codec.Reader) {
	*l = readList(in, func(in *codec.Reader) ranges.Report {
		return ranges.Report{Route: ranges.ReadRoute(in), Bytes: in.Int(), WritesPerS: readRate(in), ReadsPerS: readRate(in), Voters: readVerdicts(in)}
	})
}
