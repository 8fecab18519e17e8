package statemachine

import (
	"reflect"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func TestOneEntryForgetsABoundedNumberOfSessions(t *testing.T) {
	const sessions = 100_000
	c := newCounter(t)
	for id := range wire.SessionID(sessions) {
		c.sessions.setLatest(id+1, session{seq: 1, usedAt: c.clock})
	}
	if forgotten := len(c.pass(Timing{Elapsed: 2 * testRetention, Retention: testRetention}).Ops); forgotten > sessions/2 {
		t.Errorf("one entry forgot %d sessions", forgotten)
	}
}

// A restart may come at any step, and a forgotten session may be used again before its record has gone.
func TestRecordsThatWaitToBeDeletedChangeNoState(t *testing.T) {
	const sessions = 4 * maxDeletedRecords
	prompt, late := newState(), newState()
	prompt.DeletesAtOnce = true
	disk := map[string][]byte{}
	store := func(b *engine.Batch) (records []engine.Record) {
		late.SaveProgress(b)
		for _, op := range b.Ops {
			if op.Kind == engine.PutRecord {
				disk[string(op.Key)] = op.Value
			} else if op.Kind == engine.DeleteRecord {
				delete(disk, string(op.Key))
			}
		}
		for name, value := range disk {
			records = append(records, engine.Record{Name: []byte(name), Value: value})
		}
		loaded, err := Load(late.Home, records)
		if want := prompt.Records(); err != nil || !reflect.DeepEqual(loaded.Records(), want) || !reflect.DeepEqual(late.Records(), want) {
			t.Fatalf("the replicas differ (%v)", err)
		}
		return records
	}
	write := func(timing Timing, first, step wire.SessionID) []engine.Record {
		var reqs []*wire.Request
		for id := first; id <= sessions; id += step {
			reqs = append(reqs, &wire.Request{Op: wire.Put, Key: []byte("n"), ID: wire.WriteID{Session: id, Seq: 1}})
		}
		writes, _ := DecodeWrites(AppendWrites(nil, timing, reqs, nil))
		var b engine.Batch
		prompt.Write(writes, nil, &engine.Batch{}, func(Result) {})
		late.Write(writes, nil, &b, func(Result) {})
		return store(&b)
	}
	disk[string(descriptorName)] = late.Desc.Append(nil)
	write(Timing{Retention: testRetention}, 1, 1)
	records := write(Timing{Elapsed: 2 * testRetention, Retention: testRetention}, 1, 16)
	restarted, _ := Load(late.Home, records)
	if prompt.HasUndeleted() || !late.HasUndeleted() || !restarted.HasUndeleted() {
		t.Fatal("the wrong replicas have records left")
	}
	for late.HasUndeleted() {
		var b engine.Batch
		late.DeleteForgotten(&b)
		records = store(&b)
	}
	if len(records) != len(prompt.Records()) {
		t.Errorf("%d records are left, want %d", len(records), len(prompt.Records()))
	}
}
