package txncheck

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Send draws a transaction, sends it through the Go client, and records it. It returns only errors that no fault excuses.
func (w *Workload) Send(ctx context.Context, db *client.Client, r *rand.Rand, now func() time.Duration) error {
	drawn, way := w.Draw(r)
	record := Record{Transaction: drawn, Call: now()}
	results, err := send(ctx, db, &drawn, way)
	record.Return = now()
	switch {
	case errors.Is(err, client.ErrUnknown):
	case errors.Is(err, client.ErrNotApplied), errors.Is(err, client.ErrUnsupported), err == nil && results == nil:
		record.Fate = NotApplied
	case err != nil:
		return err
	default:
		record.Fate = Applied
		for _, result := range results {
			record.Outcomes = append(record.Outcomes, wire.Outcome{Number: result.Number, Value: result.Value})
		}
	}
	w.Add(record)
	return nil
}

func send(ctx context.Context, db *client.Client, t *wire.Transaction, way Way) (results []client.Result, _ error) {
	var conditions []client.Condition
	var ops []client.Op
	for _, c := range t.Conditions {
		conditions = append(conditions, map[wire.Test]client.Condition{
			wire.Absent: client.Absent(c.Key), wire.Equal: client.Equal(c.Key, c.Value), wire.AtLeast: client.AtLeast(c.Key, c.Number),
		}[c.Test])
	}
	for _, s := range t.Steps {
		ops = append(ops, map[wire.Op]client.Op{
			wire.Get: client.Get(s.Key), wire.Append: client.Append(s.Key, s.Value), wire.Increment: client.Increment(s.Key, s.Delta), wire.Expire: client.Persist(s.Key),
		}[s.Op])
		if s.Options.TTL != 0 {
			ops[len(ops)-1] = client.Expire(s.Key, s.Options.TTL)
		}
	}
	switch way {
	case AsPlain:
		result, err := db.Do(ctx, ops[0])
		return []client.Result{result}, err
	case Together:
		values, err := db.ReadTogether(ctx, slices.Collect(t.Keys())...)
		for _, value := range values {
			results = append(results, client.Result{Value: value})
		}
		return results, err
	}
	result, err := db.Commit(ctx, client.If(conditions...).Then(ops...))
	return result.Results, err
}

// Finish reads all keys, and calls Check.
func (w *Workload) Finish(ctx context.Context, db *client.Client) error {
	keys, final := w.Keys(), map[string][]byte{}
	values, err := db.MultiGet(ctx, keys...)
	if err != nil {
		return err
	}
	for i, key := range keys {
		final[string(key)] = values[i]
	}
	return w.Check(final)
}
