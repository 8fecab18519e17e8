package router

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Every error of a call wraps exactly one of these two.
var (
	ErrNotApplied = errors.New("not applied, safe to retry")
	ErrUnknown    = errors.New("outcome unknown")
)

// It may also wrap one of these, or a context's error, as the cause.
var (
	ErrClosed     = errors.New("the client is closed")
	ErrOverloaded = errors.New("too many requests are outstanding")
	ErrGaveWay    = errors.New("it has given way to other requests")
)

var (
	errNoRoute     = errors.New("no node has said where the key is; if this lasts, `drover status` shows whether its range has lost its replicas")
	errReplaced    = errors.New("`drover recover` has replaced the range")
	errNoCredit    = errors.New("the node is being sent more than it can serve")
	errUnreachable = errors.New("no replica of the range can be reached")
)

type callError struct {
	outcome error // ErrNotApplied or ErrUnknown.
	cause   error // What ended the call, unless that was lastErr.
	lastErr error // The latest one, if any.

	openUntil clock.Time // With ErrUnknown, the write's deadline.
}

// OpenFor returns for how long a write that has ended with err could still enter a log. After that, any read that succeeds tells
// for good whether it applied. A write can end early, as when one before it on its key runs out of time.
func OpenFor(err error) time.Duration {
	if e, ok := err.(*callError); ok && e.openUntil != 0 {
		return max(untilPast(e.openUntil), 0)
	}
	return 0
}

// MetStuckLock reports whether a call has ended with err after the refusal wire.StuckLock.
func MetStuckLock(err error) bool {
	e, ok := errors.AsType[*callError](err)
	if !ok {
		return false
	}
	why, _ := e.lastErr.(refusal)
	return why.code == wire.Locked && why.detail == wire.StuckLock
}

// A LockedError is such an error of a scan, with the key at which that has stopped.
type LockedError struct {
	Key []byte
	Err error
}

func (e *LockedError) Error() string { return fmt.Sprintf("%v (at %.100q)", e.Err, e.Key) }

func (e *LockedError) Unwrap() error { return e.Err }

func (e *callError) Error() string {
	text := e.outcome.Error()
	for _, err := range []error{e.cause, e.lastErr} {
		if err != nil {
			text += ": " + err.Error()
		}
	}
	return text
}

// Reason returns the text of a call's error without its outcome, for a caller that gives its own.
func Reason(err error) string {
	return strings.TrimPrefix(strings.TrimPrefix(err.Error(), ErrNotApplied.Error()+": "), ErrUnknown.Error()+": ")
}

// OfRead returns a call's error for a caller who knows that its write changes nothing, as a transaction of reads does.
func OfRead(err error) error {
	if e, ok := err.(*callError); ok {
		return &callError{outcome: ErrNotApplied, cause: e.cause, lastErr: e.lastErr}
	}
	return err
}

// Unwrap leaves out the lastErr, so that a dial's timeout cannot pass for the caller's.
func (e *callError) Unwrap() []error {
	overloaded := e.lastErr == errNoCredit && e.outcome == ErrNotApplied
	switch {
	case overloaded && (e.cause == nil || e.cause == ErrOverloaded):
		return refusedAsOverload
	case e.cause == nil:
		return []error{e.outcome}
	case overloaded: // Its deadline came before its refusal.
		return []error{e.outcome, e.cause, ErrOverloaded}
	}
	return []error{e.outcome, e.cause}
}

// refusedAsOverload saves an allocation for each errors.Is, when there are most of them.
var refusedAsOverload = []error{ErrNotApplied, ErrOverloaded}

// A refusal is an attempt that got no final answer. It is put into words only if
// its call fails, which few do.
type refusal struct {
	node   ranges.NodeID
	id     ranges.RangeID
	code   wire.Code
	detail string
}

func (r refusal) Error() string {
	if r.code == wire.Unavailable && r.detail != "" {
		return fmt.Sprintf("%v does not serve %v: %s", r.node, r.id, r.detail)
	}
	if r.code == wire.DiskFull && r.detail != "" {
		return fmt.Sprintf("there is no disk space for %v on %s", r.id, r.detail)
	}
	if r.code == wire.Locked && r.detail != "" {
		return fmt.Sprintf("%v says of %v that %s", r.node, r.id, r.detail)
	}
	text := fmt.Sprintf(refusalText(r.code), r.node, r.id)
	if r.detail != "" {
		text += " (" + r.detail + ")"
	}
	return text
}

func refusalText(code wire.Code) string {
	switch code {
	case wire.NotLeader:
		return "%v does not lead %v"
	case wire.WrongRange:
		return "%v has no replica of %v"
	case wire.Moved:
		return "%v says that the key has left %v"
	case wire.Forgotten:
		return "%v says that %v no longer remembers writes so old"
	case wire.OutOfOrder:
		return "%v says that %v has not applied the command before"
	case wire.Unavailable:
		return "%v cannot reach a majority of %v"
	case wire.Overloaded:
		return "%v is too busy for %v"
	case wire.DiskFull:
		return "%v has no disk space for %v"
	case wire.Expired:
		return "%v got the write to %v too late"
	case wire.Invalid, wire.Denied, wire.Unsupported:
		return "%v turned down a retry in %v"
	}
	return "%v gave no outcome for %v"
}
