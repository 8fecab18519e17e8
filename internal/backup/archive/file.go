package archive

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

const (
	// ManifestName is the file that makes a backup complete.
	ManifestName = "manifest.json"

	// UnfinishedName is the file that holds the ID of an unfinished backup. A node that cannot
	// read it is not looking at the same directory as the node that wrote it.
	UnfinishedName = "unfinished"

	// replacesPrefix and the ID of an earlier try name a copy of the manifest. See Manifest.Replace.
	replacesPrefix = "replaces-"

	// MaxFileBytes bounds every file, so that each can be held in memory.
	MaxFileBytes = PartBytes + 4<<20
)

// ErrDamaged accompanies every error about a backup's content.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// An ID names one backup. It is part of the names of its files, so that they cannot
// be confused with what an interrupted backup has left in the same place.
type ID string

// NewID returns a random ID.
func NewID() ID { return ID(fmt.Sprintf("%016x", rand.Uint64())) }

// ownName also matches the temporary name that a file has while it is being written.
var ownName = regexp.MustCompile(`^(manifest\.json|unfinished|replaces-[0-9a-f]{16}|(index|part)-[0-9a-f]{16}-[0-9a-f]{1,16})(\.tmp[0-9]+)?$`)

// Owns reports whether a backup may have a file of this name. Drover reads, writes and
// deletes no other file in a backup's directory.
func Owns(name string) bool { return ownName.MatchString(name) }

// indexOf returns the backup whose index begins with the named file, if there is one.
func indexOf(name string) (id ID, first bool) {
	rest, index := strings.CutPrefix(name, "index-")
	rest, first = strings.CutSuffix(rest, "-0")
	return ID(rest), index && first
}

// A File identifies one file of a backup, and its exact content.
type File struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// Describe returns the File with the given name and content.
func Describe(name string, content []byte) File {
	sum := sha256.Sum256(content)
	return File{Name: name, Size: int64(len(content)), SHA256: hex.EncodeToString(sum[:])}
}

// Check returns an error unless content is what f describes.
func (f File) Check(content []byte) error {
	if int64(len(content)) != f.Size {
		return damaged("%s has %d bytes, and should have %d", f.Name, len(content), f.Size)
	}
	if Describe(f.Name, content) != f {
		return damaged("%s does not match its checksum", f.Name)
	}
	return nil
}
