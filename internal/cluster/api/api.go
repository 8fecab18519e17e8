// Package api is the administrative interface of a cluster: the operator's commands, their JSON,
// and both ends of their HTTP form. control.Operator implements the commands.
//
// Fields may be added to the JSON, but never renamed or dropped: scripts read it. Whoever mounts
// Handler must check the caller's rights. A user of Client must retry by itself, if CodeOf says
// that the error is worth it.
package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// A Cluster is everything that an operator can ask of a cluster, through any of
// its nodes. Failures that a caller can act on are of type *Error.
type Cluster interface {
	// Init bootstraps the cluster on this node. It returns once the nodes of the
	// join list that are up have joined and, given three, hold a replica each.
	Init(ctx context.Context) (InitResult, error)

	// The calls from Status to Settings answer even when no planner can be reached, from
	// what this node knows. Status.Stale says so.
	Status(ctx context.Context) (Status, error)
	// Ranges lists user ranges in key order.
	Ranges(ctx context.Context, q RangeQuery) ([]Range, error)
	// Heat sums neighbouring ranges into at most the given number of bands.
	Heat(ctx context.Context, bands int) ([]Band, error)
	// Timeline returns the recent samples, a second apart and oldest first.
	Timeline(ctx context.Context) ([]Sample, error)
	// Events returns recent history, oldest first.
	Events(ctx context.Context, q EventQuery) ([]Event, error)
	Moves(ctx context.Context) (Moves, error)
	// Top asks every node for its busiest keys and credentials, which takes a second.
	Top(ctx context.Context) (Top, error)
	Settings(ctx context.Context) ([]Setting, error)
	// Grants lists those that this node knows, by name.
	Grants(ctx context.Context) ([]Grant, error)

	// Split returns when a range starts at each of the keys, which may come in
	// any order. Repeating it is harmless. Give all keys in one call: that lets
	// the ranges spread over the nodes before they multiply.
	Split(ctx context.Context, keys []Key) (SplitResult, error)
	// Move returns when the move has begun or, with Wait, when it is done. If it
	// is abandoned while the caller waits, that is a Refused error.
	Move(ctx context.Context, m MoveRequest) error
	CancelMove(ctx context.Context, id ranges.RangeID) error
	// PauseMoves stops or resumes balancing and drains. Repair goes on regardless.
	PauseMoves(ctx context.Context, paused bool) error
	// Drain marks a node to be emptied, or takes the mark back, and returns at
	// once. The node's state becomes Removed when it holds nothing.
	Drain(ctx context.Context, d DrainRequest) error
	// Set returns when every node that answers has the new value.
	Set(ctx context.Context, name, value string) (Announced, error)
	// Grant replaces that of its name. When it returns, no node goes by an earlier one: those that did not answer go by none.
	Grant(ctx context.Context, g Grant) (Announced, error)
	// Verify compares the checksums of each range's replicas at one log index.
	Verify(ctx context.Context) (Verification, error)
	// Recover rebuilds the ranges that can no longer commit, or says how it would. It needs no
	// planner, takes as long as copying those ranges does, and may be repeated after any failure.
	Recover(ctx context.Context, req RecoverRequest) (Recovery, error)

	// Trust ends the doubt about a running node's disk. It needs no planner.
	Trust(ctx context.Context, req TrustRequest) (Trusted, error)

	// Upgrade asks each node for its version.
	Upgrade(ctx context.Context) (Upgrade, error)
	// FinishUpgrade raises the cluster's version to that of its nodes, and returns it. It is
	// Refused while a node is older than another, or does not answer. Repeating it is harmless.
	FinishUpgrade(ctx context.Context) (version.Version, error)
}

// A Code says what a caller can do about an Error.
type Code string

const (
	Invalid         Code = "invalid"          // The request makes no sense.
	NotFound        Code = "not_found"        // It names a node or range that does not exist.
	Refused         Code = "refused"          // The cluster's state forbids it.
	Overtaken       Code = "overtaken"        // Another change came first. See WithAfter.
	Denied          Code = "denied"           // The caller's role forbids it.
	NotBootstrapped Code = "not_bootstrapped" // The node belongs to no cluster yet.
	Unavailable     Code = "unavailable"      // Try again.
)

// An Error is a failure with a message for people, which says what to do next.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the Code of err. A failure that has none, such as a broken
// connection, is Unavailable. Nil has the empty Code.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	if err != nil {
		return Unavailable
	}
	return ""
}
