package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

// A job is what one survivor is to rebuild.
type job struct {
	Bar    ranges.Bar
	Report api.Recovery

	System    *systemJob
	Stretches []plan.Stretch // One without a copy is to be empty.

	Logs      []plan.Log // The outlines of all nodes' logs.
	Baselines []baseline `json:",omitempty"` // The earliest first.
	Seals     seals
	Survivors []membership.Member

	Gate wire.Gate `json:",omitempty"` // That of the newest member list. A copy may have missed the start of a restore, or its end.

	Era        ranges.Era            // Of the rebuilt user ranges. It is zero in a cluster whose ranges have never been able to merge.
	Neighbours map[string]ranges.Era // Those of the working ranges that begin where dead keys end, by that key.
}

// endEra returns the statemachine.Edges.EndEra of a rebuilt range.
func (j *job) endEra(end string) ranges.Era {
	if era, works := j.Neighbours[end]; works {
		return era
	}
	return j.Era
}

type systemJob struct {
	From    *plan.Copy // Nil if there is none. The member list is all that a cluster cannot do without.
	Members *membership.List
}

func (s *Survivor) rebuild(ctx context.Context, j job) (none, error) {
	if err := s.host.SaveReport(j.Report); err != nil {
		return false, err
	}
	logs := byRange(j.Logs)
	build := func(stretch plan.Stretch, system *systemJob) error {
		b := &builder{Survivor: s, job: &j, logs: logs, system: system, from: stretch.From, changes: map[string]change{}}
		b.finish = b.install
		var state *statemachine.State
		err := s.onLoopDuring(ctx, j.Bar.Recovery, b.openStore)
		if err == nil {
			state, err = b.open(ctx)
		}
		if err == nil {
			err = b.replay(ctx, state, stretch.Span)
		}
		if err != nil {
			return api.Errorf(api.CodeOf(err), "%v cannot rebuild %v: %v", s.host.Self().ID, stretch.Span, err)
		}
		return nil
	}
	if j.System != nil {
		if err := build(plan.Stretch{From: j.System.From}, j.System); err != nil {
			return false, err
		}
	}
	for _, stretch := range j.Stretches {
		if err := build(stretch, nil); err != nil {
			return false, err
		}
	}
	return true, nil
}

func byRange(all []plan.Log) map[ranges.RangeID][]plan.Log {
	logs := map[ranges.RangeID][]plan.Log{}
	for _, log := range all {
		logs[log.Range] = append(logs[log.Range], log)
	}
	return logs
}

// A builder rebuilds one stretch. It leaves the copy as it is: what the logs change is kept in
// memory, and merged with the copy into a fresh space.
type builder struct {
	*Survivor
	job    *job
	logs   map[ranges.RangeID][]plan.Log
	system *systemJob // Set if the stretch is the system range.

	// finish is called for each range that the replay ends with, and the keys of the stretch that it has.
	finish func(context.Context, *statemachine.State, ranges.Span) error

	records statemachine.FrozenRecords // Of a copy in the store.
	db      engine.Engine
	from    *plan.Copy // Nil if the stretch is to be empty.
	data    reader     // Where the copy's keys are read.
	changes map[string]change
	unsure  map[string]bool // See unsure.go.
	trial   *trial          // Set during a replay from an origin.
}

// A change is what a key holds after the replay.
type change struct {
	value   []byte
	deleted bool
	index   ranges.Index // Of the entry that made it.
}

// openStore takes what the builder needs from the node's own store.
func (b *builder) openStore(st *store.Store) error {
	b.db = st.Engine()
	state, err := b.inStore(st)
	if state != nil {
		b.data, b.records = b.db, state.FreezeRecords(b.db)
	}
	return err
}

// open returns the state of the copy, which the caller may change. For a copy in the store, openStore comes first.
func (b *builder) open(ctx context.Context) (*statemachine.State, error) {
	if b.from == nil {
		return statemachine.New(0, &ranges.Descriptor{}), nil // No range has this ID, and so no log.
	} else if b.from.Merge != nil {
		return b.openMerge(ctx)
	}
	home := engine.Home{Space: b.from.Space, Range: b.from.Desc.ID}
	defer b.records.Close()
	records, err := b.records.Read()
	if b.from.Dir != "" {
		b.data = archiveReader{&b.archives, b.from.Dir}
		err = b.archives.withData(b.from.Dir, func(data *openData) error { records = data.records[home]; return nil })
	}
	if err != nil {
		return nil, err
	}
	return statemachine.Load(home, records)
}

// inStore returns the state of the copy if that is in the node's own store. It fails unless the
// copy is still just as it was chosen. Only a leftover, or a lagging replica of a working range, can change.
func (b *builder) inStore(st *store.Store) (*statemachine.State, error) {
	if b.from == nil || b.from.Dir != "" || b.from.Merge != nil {
		return nil, nil
	}
	held, _ := st.Holding(b.from.Desc.ID)
	for _, state := range append(st.Leftovers(), held) {
		if state != nil && state.Home == (engine.Home{Space: b.from.Space, Range: b.from.Desc.ID}) && state.Applied == b.from.Applied.Index {
			return state, nil
		}
	}
	return nil, errChanged(b.from.Desc.ID)
}

// replay carries state to the end of the surviving logs, and finishes its keys within span. After a
// split it does the same for each part, since each has a log and a clock of its own.
func (b *builder) replay(ctx context.Context, state *statemachine.State, span ranges.Span) error {
	id := state.Desc.ID
	segments := plan.Replay(state.Desc, plan.Position{Index: state.Applied, Term: state.AppliedTerm}, b.logs[id])
	for e, err := range b.job.fetch(ctx, b.env, id, segments) {
		if err == nil {
			err = b.testSeal(ctx, state, span)
		}
		if err != nil {
			return err
		}
		if dead, err := b.isDeadSplit(ctx, state.Desc, e); err != nil {
			return err
		} else if dead {
			break
		}
		if !mutant.On("replay-forgets-its-position") { // A Prepare's ticket has the index, and a Decide tests the term.
			state.Applied, state.AppliedTerm = e.at.First, e.at.Term
		}
		if err := b.applyAndFollow(ctx, state, span, e.entry); err != nil {
			return err
		}
		var holds bool
		span, holds = span.Intersect(state.Desc.Span)
		if !holds {
			return nil
		}
	}
	if err := b.testSeal(ctx, state, span); err != nil || b.trial.doubts(span) {
		return err
	}
	return b.resume(ctx, state, span)
}

func (j *job) addressOf(place plan.Place) string {
	if place.Addr != "" {
		return place.Addr
	}
	return j.Survivors[slices.IndexFunc(j.Survivors, func(m membership.Member) bool { return m.ID == place.Node })].Addr
}

// applyAndFollow applies one entry, and replays each range that it splits off within span.
func (b *builder) applyAndFollow(ctx context.Context, state *statemachine.State, span ranges.Span, e entry) error {
	command, err := statemachine.CommandIn(e.Type, e.Data)
	if err != nil {
		return err
	}
	var batch engine.Batch
	// A transaction may test a key outside span, so the replay follows all of the range's keys.
	parts, err := state.Replay(command, &batch, func(key, buf []byte) ([]byte, bool, error) {
		if !state.Desc.Span.Contains(key) || mutant.On("replay-hides-other-keys") && !span.Contains(key) {
			return nil, false, nil
		}
		return b.getOrGuess(key, buf)
	})
	if err != nil {
		return err
	}
	b.spreadUnsure(command)
	for _, op := range batch.Ops {
		if op.Kind == engine.PutData || op.Kind == engine.DeleteData {
			b.changes[string(op.Key)] = change{value: bytes.Clone(op.Value), deleted: op.Kind == engine.DeleteData, index: state.Applied}
		}
	}
	for _, part := range parts {
		if within, holds := span.Intersect(part.Desc.Span); holds {
			if err := b.replay(ctx, part, within); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *builder) get(key, buf []byte) ([]byte, bool, error) {
	if c, changed := b.changes[string(key)]; changed || b.from == nil {
		return append(buf, c.value...), changed && !c.deleted, nil
	}
	return b.data.Get(b.from.Space, key, buf)
}

// install makes a new range of the keys in span, as they are after old's replay.
func (b *builder) install(ctx context.Context, old *statemachine.State, span ranges.Span) error {
	desc, err := b.describe(ctx, span)
	if err != nil {
		return err
	}
	if b.from != nil && b.host.Room().ForVoter(ranges.Rescue) < b.from.Bytes {
		return api.Errorf(api.Refused, "its disk has no room for a second copy of %d bytes: make room, and run `drover recover` again", b.from.Bytes)
	}
	stage := b.db.Stage(desc.ID)
	size := statemachine.Measured{End: span.End}
	err = b.merge(span, func(key, value []byte) error {
		size.Bytes, size.Keys = size.Bytes+int64(len(key)+len(value)), size.Keys+1
		return cmp.Or(ctx.Err(), stage.Add(key, value))
	})
	if err == nil {
		err = b.onLoopDuring(ctx, b.job.Bar.Recovery, func(st *store.Store) error { _, err := b.inStore(st); return err })
	}
	if err != nil {
		stage.Abort()
		return err
	}
	state := statemachine.New(0, desc)
	state.Measured(size)
	state.Inherit(old)
	if b.system != nil {
		// Of two routes to one range, the leader of the later term is believed.
		state.Term = ranges.Term(desc.Generation)
	} else {
		state.Access.Gate = max(old.Access.Gate, b.job.Gate)
		if fence := old.Access.Gate; fence.Fences() && fence.Opened(0) == b.job.Gate { // That was recorded before the fence, and says nothing of its end.
			state.Access.Gate = fence
		}
		state.SetEdges(statemachine.Edges{EndEra: b.job.endEra(span.End), Keep: old.Edges().Keep})
	}
	records := state.Records()
	home, err := stage.Commit(records)
	if err != nil {
		return err
	}
	// The range is durable, and would start with the node. So it must start now, whatever became of the caller.
	var result error
	err = b.host.OnLoop(context.WithoutCancel(ctx), func(st *store.Store) { result = st.InstallRebuilt(home, records) })
	if err != nil {
		return err
	}
	return result
}

// describe returns the descriptor of a rebuilt range. No lost store can have used its IDs: a user
// range gets a new one, and the system range's replicas start far beyond all earlier ones.
func (b *builder) describe(ctx context.Context, span ranges.Span) (*ranges.Descriptor, error) {
	recovery := b.job.Bar.Recovery
	id, replica, generation := ranges.SystemRange, recovery.FirstSystemReplica(), recovery.FirstGeneration()
	var err error
	if b.system != nil {
		err = cmp.Or(b.restartMembers(), b.restartRestore())
	} else {
		replica, generation = 1, max(generation, b.job.Era.First())
		err = b.onLoopDuring(ctx, recovery, func(st *store.Store) error {
			id = st.RebuiltID(recovery, span)
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	return &ranges.Descriptor{
		ID: id, Span: span, Generation: generation,
		Replicas: []ranges.Replica{{ID: replica, Node: b.host.Self().ID}}, NextReplica: replica + 1,
	}, nil
}

// restartMembers puts the new member list among the system range's changes. Written any later, the
// old list would for a moment give out node IDs that the lost stores may have given out.
func (b *builder) restartMembers() error {
	members, key := b.system.Members, b.host.MemberListKey()
	stored, found, err := b.get([]byte(key), nil)
	if err != nil {
		return err
	}
	if found {
		replayed, err := membership.Decode(stored)
		if err != nil {
			return fmt.Errorf("the member list: %w", err)
		}
		if replayed.Version > members.Version {
			members = replayed
		}
	}
	b.changes[key] = change{value: members.Restart(b.job.Bar, b.job.Survivors).Encode()}
	return nil
}

// restartRestore replaces the record of a restore, which may be older than what the lost stores had. It takes the
// backup from the member list if that is newer. Even then an unfinished restore may have ended unheard of, and clients
// may have written since, so it is left uncertain. No command owns the new record, and none has seen it.
func (b *builder) restartRestore() error {
	stored, _, err := b.get([]byte(api.RestoreKey), nil)
	if err != nil {
		return err
	}
	record, listed := api.DecodeRestore(stored), b.system.Members.Restore
	backup := record.Backup
	if b.from == nil || cmp.Or(
		cmp.Compare(listed.Generation.Recovery(), b.from.Desc.Generation.Recovery()),
		cmp.Compare(listed.Applied, max(b.from.Applied.Index, b.changes[api.RestoreKey].index))) > 0 {
		backup = listed.Backup
	}
	value, err := json.Marshal(api.RestoreRecord{
		Backup: backup, Run: uint64(b.job.Bar.Recovery.FirstGeneration()), Uncertain: backup != "", Gate: max(record.Gate, listed.Gate),
	})
	b.changes[api.RestoreKey] = change{value: value}
	return err
}

// merge visits the copy's pairs in span, in order, with the changes applied.
func (b *builder) merge(span ranges.Span, visit func(key, value []byte) error) (err error) {
	changed := slices.DeleteFunc(slices.Sorted(maps.Keys(b.changes)), func(key string) bool { return !span.Contains([]byte(key)) })
	visitChanged := func(more func(key string) bool) {
		for ; err == nil && len(changed) > 0 && more(changed[0]); changed = changed[1:] {
			if c := b.changes[changed[0]]; !c.deleted {
				err = visit([]byte(changed[0]), c.value)
			}
		}
	}
	if b.from != nil {
		scanErr := b.data.Scan(b.from.Space, span, func(key, value []byte) bool {
			visitChanged(func(next string) bool { return next < string(key) })
			if _, replaced := b.changes[string(key)]; err == nil && !replaced {
				err = visit(key, value)
			}
			return err == nil
		})
		err = cmp.Or(err, scanErr)
	}
	visitChanged(func(string) bool { return true })
	return err
}
