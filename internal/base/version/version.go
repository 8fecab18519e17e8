// Package version numbers Drover's releases, and is the gate for new formats.
//
// A binary has a version, and so does a cluster. The cluster's version says which formats its nodes
// may write, on disk and to each other. It starts as that of the binary that bootstrapped it, and
// only `drover upgrade finish` raises it. Until then a newer binary writes nothing that an older
// one cannot read, so the two work together and a node can go back.
//
// Code that would write a new format must first check the cluster's version. Code that reads one
// must not, because a node can be sent the format before it hears that the version has risen.
package version

import (
	"fmt"
	"strconv"
	"strings"
)

// A Version is a release's major, minor and patch numbers, packed so that versions compare with <.
// Zero is below every release.
type Version uint32

const (
	partBits = 10
	partMask = 1<<partBits - 1
	minor    = 1 << partBits
)

// CHANGELOG.md says what each version has brought.
const (
	V0_1 Version = 1 * minor
	V0_2 Version = 2 * minor
	V0_3 Version = 3 * minor
	V0_4 Version = 4 * minor
	V0_5 Version = 5 * minor
	V0_6 Version = 6 * minor

	// Binary is the version of this program.
	Binary = V0_6
)

func (v Version) String() string {
	return fmt.Sprintf("%d.%d.%d", v>>(2*partBits), v>>partBits&partMask, v&partMask)
}

// MarshalText implements encoding.TextMarshaler.
func (v Version) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Version) UnmarshalText(text []byte) error {
	var parsed Version
	parts := strings.Split(string(text), ".")
	for _, part := range parts {
		n, err := strconv.ParseUint(part, 10, partBits)
		if err != nil || len(parts) != 3 {
			return fmt.Errorf("%q is not a version, such as %v", text, Binary)
		}
		parsed = parsed<<partBits | Version(n)
	}
	*v = parsed
	return nil
}

// Require is the gate for a feature that a user asks for. It returns an error for the user unless a
// cluster of version v may use the feature, which came with version since. Other code just compares versions.
func (v Version) Require(since Version, feature string) error {
	if v >= since {
		return nil
	}
	return fmt.Errorf("%s needs cluster version %v, and this cluster is at %v: once every node runs %v, run `drover upgrade finish`", feature, since, v, since)
}

// Admit returns a TooOldError unless a node that runs binary may be part of a cluster of version v.
func (v Version) Admit(binary Version) error {
	if binary >= v {
		return nil
	}
	return TooOldError{Binary: binary, Needed: v}
}

// A TooOldError says that a node's binary may be unable to read what its cluster writes.
type TooOldError struct{ Binary, Needed Version }

func (e TooOldError) Error() string {
	return fmt.Sprintf("version %v is too old, since `drover upgrade finish` has been run for %v: install %v or later", e.Binary, e.Needed, e.Needed)
}
