// Package history holds what clients sent and got back, and judges it.
// It knows nothing of clusters, so a saved record can be judged again.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// A Kind is what an operation asks for.
type Kind string

const (
	Get       Kind = "get"
	Put       Kind = "put" // Of the empty value, a delete.
	Swap      Kind = "swap"
	Increment Kind = "increment" // By one.
	Change    Kind = "change"    // A Command that may write. One that only reads is a Get.
)

// An Outcome is what the client was told.
type Outcome string

const (
	Done    Outcome = "done"
	Refused Outcome = "refused" // ErrNotApplied or TRYAGAIN.
	Unknown Outcome = "unknown" // ErrUnknown or UNKNOWN.
	Lost    Outcome = "lost"    // A Redis connection ended before the reply.
	Invalid Outcome = "invalid" // An answer that the documents do not allow.
)

// An Op is one request and its answer. No value is written to a key twice, and
// the empty value stands for a missing key.
type Op struct {
	Key          string
	Kind         Kind
	Value        string        `json:",omitempty"` // Written, read, or the sum of an increment.
	Expect       string        `json:",omitempty"` // Of a Swap.
	Mismatch     bool          `json:",omitempty"` // A Swap found another value.
	Conn, Seq    int           `json:",omitempty"` // The Redis connection and the place on it; 0 or less if there is no order.
	Call, Return time.Duration // Since the scenario began.
	Outcome      Outcome
	Err          string `json:",omitempty"`

	// These describe an operation in Redis's terms. See command.go.
	Command []string      `json:",omitempty"` // Without its key.
	Reply   string        `json:",omitempty"` // A value, a number, "OK" or "ERR". Nil is empty.
	TTL     time.Duration `json:",omitempty"` // The time to live that Command gives, from Call.
	Grace   time.Duration `json:",omitempty"` // How much later faults may make that expiry.
	Loose   bool          `json:",omitempty"` // That expiry may creep by 2.1%, and PTTL need not show the key's age.
}

// InDoubt reports whether op is a write that may or may not have applied.
func (op Op) InDoubt() bool {
	return op.Kind != Get && op.Outcome != Done && op.Outcome != Refused
}

func (op Op) String() string {
	if op.Command != nil {
		return fmt.Sprintf("%.24s on %s -> %.24q [%.3fs, %.3fs] conn %d: %s %s",
			op.Command, op.Key, op.Reply, op.Call.Seconds(), op.Return.Seconds(), op.Conn, op.Outcome, op.Err)
	}
	return fmt.Sprintf("%s %s %q [%.3fs, %.3fs] conn %d: %s %s",
		op.Kind, op.Key, op.Value, op.Call.Seconds(), op.Return.Seconds(), op.Conn, op.Outcome, op.Err)
}

// ByKey groups ops by their keys.
func ByKey(ops []Op) map[string][]Op {
	keys := map[string][]Op{}
	for _, op := range ops {
		keys[op.Key] = append(keys[op.Key], op)
	}
	return keys
}

// Save writes ops as compressed lines of JSON.
func Save(path string, ops []Op) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	enc := json.NewEncoder(z)
	for i := 0; i < len(ops) && err == nil; i++ {
		err = enc.Encode(ops[i])
	}
	return errors.Join(err, z.Close(), f.Close())
}

// Load reads what Save wrote.
func Load(path string) ([]Op, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	var ops []Op
	for dec := json.NewDecoder(z); dec.More(); {
		var op Op
		if err := dec.Decode(&op); err != nil {
			return nil, err
		}
		ops = append(ops, op)
	}
	return ops, nil
}
