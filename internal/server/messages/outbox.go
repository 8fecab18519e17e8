package messages

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

// An Outbox has the messages of one run of a program.
type Outbox struct {
	// After is the latest post of the program's connection.
	After wire.Mark

	Count, Bytes int
	batches      [][]byte
}

// The Messages of a post begin with ofBatch, as that entry does, or with ofParcel, the first label and how many there are.

// Add takes a message that is within the limits.
func (o *Outbox) Add(channel, message []byte) {
	const framing = 8
	if o.Count == 0 || len(o.batches[len(o.batches)-1])+len(channel)+len(message)+framing > wire.MaxPostBytes {
		o.batches = append(o.batches, nil)
	}
	last := &o.batches[len(o.batches)-1]
	*last = codec.AppendBytes(codec.AppendBytes(*last, channel), message)
	o.Count, o.Bytes = o.Count+1, o.Bytes+len(channel)+len(message)
}

// Commit ends a run, and has its messages commit with it. One that has used other keys than the log's takes no part in the race for
// its end, and does not need its range: it leaves a post, unless that would be too long for one entry of its own range.
//
// In a cluster that has no posts yet, it may return the messages instead, for Each.
func (o *Outbox) Commit(keys *program.Keys) (left []byte, _ error) {
	if o.Count == 0 {
		return nil, nil
	}
	defer keys.LiftRights()() // The log is everybody's.
	hasPosts := keys.ClusterVersion() >= version.Posts || o.After != wire.Mark{}
	if keys.OnlyHas(EndKey) {
		if t := openTail(keys); t.has(o.After) || t.err != nil {
			o.addTo(t, hasPosts)
			return nil, t.close()
		}
	}
	if !hasPosts {
		return slices.Concat(o.batches...), nil
	} else if len(o.batches) == 1 {
		keys.Post(&wire.Post{After: o.After, Messages: append(codec.AppendCount(nil, ofBatch), o.batches[0]...)})
		return nil, nil
	}
	first := rand.Uint64() >> 1
	for i, batch := range o.batches {
		if _, err := keys.Take(wire.Step{Op: wire.Put, Key: parcelKey(first + uint64(i)), Value: batch, Options: wire.Options{TTL: parcelTTL}}); err != nil {
			return nil, err
		}
	}
	keys.Post(&wire.Post{After: o.After, Messages: codec.AppendCount(codec.AppendFixed(codec.AppendCount(nil, ofParcel), first), len(o.batches))})
	return nil, nil
}

func (o *Outbox) addTo(t *tail, inBatches bool) {
	for _, batch := range o.batches {
		if inBatches {
			t.addBatch(batch)
			continue
		}
		for channel, message := range Each(batch) {
			t.put(append(codec.AppendBytes(nil, channel), message...))
		}
	}
}

// Each yields the channel and the text of each message of a batch.
func Each(batch []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(channel, message []byte) bool) {
		for r := codec.NewReader(batch); r.More() && yield(r.Bytes(), r.Bytes()); {
		}
	}
}
