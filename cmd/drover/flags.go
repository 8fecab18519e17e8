package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/ranges"
)

// An idFlag reads an ID as tables show it (n3) or as JSON does (3).
type idFlag[T ~uint32 | ~uint64] struct {
	id   *T
	kind string
}

func nodeFlag(id *ranges.NodeID) idFlag[ranges.NodeID] { return idFlag[ranges.NodeID]{id, "node"} }

func rangeFlag(id *ranges.RangeID) idFlag[ranges.RangeID] { return idFlag[ranges.RangeID]{id, "range"} }

func (f idFlag[T]) Type() string   { return f.kind }
func (f idFlag[T]) String() string { return strconv.FormatUint(uint64(*f.id), 10) }

func (f idFlag[T]) Set(text string) error {
	n, err := strconv.ParseUint(strings.TrimPrefix(text, f.kind[:1]), 10, 64)
	if err != nil || n == 0 || uint64(T(n)) != n {
		return fmt.Errorf("%q is not a %s ID, such as 3 or %s3", text, f.kind, f.kind[:1])
	}
	*f.id = T(n)
	return nil
}

// A sizeFlag is a number of bytes, written with or without a unit.
type sizeFlag int64

func (f *sizeFlag) Type() string   { return "size" }
func (f *sizeFlag) String() string { return size(int64(*f)) }

func (f *sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 512MiB or 4GiB", text)
	}
	*f = sizeFlag(n)
	return nil
}
