package dbfiles

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

// A DamageError is damage that the engine has reported. Pebble does not know
// it for corruption unless the cause is, which matters because Pebble 2.1 panics at
// corruption in a blob file that it is opening.
type DamageError struct {
	Path  string
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%s is damaged: %v", cmp.Or(e.Path, "a file"), e.Cause)
}

func (e *DamageError) Unwrap() error { return e.Cause }

// IsMissing reports whether err says that a file does not exist.
func IsMissing(err error) bool { return errors.Is(err, os.ErrNotExist) }

// IsUnreadable reports whether err says that the disk has lost the bytes. File systems
// give EBADMSG for a bad checksum of their own, and a device ENODATA for a bad sector.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.ENODATA)
}

// IsDiskFull reports whether err says that the disk, or a quota on it, has no room.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ReadPauses come before the second and later attempts at a read. Their sum is the longest
// outage that costs nothing. Their number keeps a disk that fails reads at random, even one
// in three, from restarting its node. Tests shorten them.
var ReadPauses = []time.Duration{
	0, 0, time.Millisecond, time.Millisecond, 2 * time.Millisecond,
	4 * time.Millisecond, 8 * time.Millisecond, 32 * time.Millisecond, 63 * time.Millisecond,
}

// RetryRead calls read until it gives an answer, or has had all its attempts. The
// end of a file and its absence are answers.
func RetryRead[T any](read func() (T, error)) (T, error) {
	result, err := read()
	for _, pause := range ReadPauses {
		if err == nil || errors.Is(err, io.EOF) || IsMissing(err) {
			break
		}
		time.Sleep(pause)
		result, err = read()
	}
	return result, err
}

// Insist is RetryRead for a read whose failure is damage. A salvage believes that only if the read fails
// again after the disk has been seen to work: an outage may have ended just before that.
func Insist[T any](in *Inspector, read func() (T, error)) (T, error) {
	result, err := RetryRead(read)
	if IsUnreadable(err) && in.CheckDisk != nil && in.CheckDisk() == nil {
		return RetryRead(read)
	}
	return result, err
}
