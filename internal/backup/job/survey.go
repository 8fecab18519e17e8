package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// survey joins the surveys of all of m's parts. It reads a part itself if its node was too old to make one.
func (j *job) survey(ctx context.Context, m *archive.Manifest, only *worker.Selection) (all worker.Survey, _ error) {
	for _, part := range m.Parts {
		stored, _ := j.surveys.Load(part.Name)
		s, _ := stored.(*worker.Survey)
		if s == nil {
			content, err := j.Read(ctx, part.Name)
			if err != nil {
				return all, err
			}
			found, err := worker.Examine(part, content, only)
			if err != nil {
				return all, err
			}
			s = found.Survey
		}
		all.Join(s)
	}
	all.Close([]archive.Span{{}})
	return all, nil
}

// examine checks the parts that a restore has yet to load, and warns of what is odd in them. Tears show only in all parts together.
func (j *job) examine(ctx context.Context, m *archive.Manifest, record worker.Restore) (found worker.Survey, err error) {
	if m.Instant.IsZero() {
		record.Loaded = nil
	}
	if err := j.eachPart(ctx, Checking, worker.CheckPart, m, record, nil); err != nil || len(record.Loaded) > 0 { // An earlier run has warned.
		return found, err
	}
	found, err = j.survey(ctx, m, record.Selection)
	if found.Strays.Count > 0 {
		j.Warn(DescribeStrays("The backup", found.Strays))
	}
	if found.Torn.Count > 0 && !m.Instant.IsZero() {
		j.Warn(fmt.Sprintf("These collections were damaged before the backup was taken, and are so in it:%s", list(found.Torn)))
	}
	return found, err
}

// tears returns an error if a backup is wrong, since it has read a collection's head and pages at different times.
func tears(m *archive.Manifest, found worker.Survey) error {
	if found.Torn.Count == 0 || !m.Instant.IsZero() {
		return nil
	}
	return fmt.Errorf("it was taken per key, and these collections were damaged or changed meanwhile, so that they can only be deleted:%s", list(found.Torn))
}

// mayTake refuses collections to a cluster with a node that does not know them.
func (j *job) mayTake(found worker.Survey) error {
	if !found.Collections || !slices.ContainsFunc(j.Status.Nodes, func(n api.Node) bool { return n.State != api.Removed && n.Version < version.V0_5 }) {
		return nil
	}
	return j.Status.Version.Require(version.V0_5, "a backup with Redis collections")
}

// FindStrays has the nodes read all keys, at the pace of a backup, and returns those for which wire.IsStray holds.
func FindStrays(ctx context.Context, cfg Config) (strays worker.Some, _ error) {
	j, stop, err := start(ctx, cfg)
	if err != nil {
		return strays, err
	}
	defer stop()
	tasks, err := j.divideAll(ctx)
	if err != nil {
		return strays, err
	}
	j.enter(Searching, 0)
	err = dispatch(ctx, j, tasks, 1, func(ctx context.Context, node rpc.Peer, batch []task[archive.Span]) ([]task[archive.Span], error) {
		found, err := rpc.Call(ctx, j.rpc, node, worker.FindStrays, batch[0].item, callTimeout)
		j.update(func(*Progress) { strays.Add(found.Strays) })
		if err != nil || found.Rest == nil {
			return nil, err
		}
		t := batch[0]
		if found.Rest.Start != t.item.Start {
			t.item.Start, t.failures = found.Rest.Start, 0
		}
		t.node, t.needs = found.Rest.Leader, []archive.Span{t.item}
		if found.Rest.Refusal != "" {
			t.failure = errors.New(found.Rest.Refusal)
		}
		return []task[archive.Span]{t}, nil
	})
	return strays, err
}

// DescribeStrays tells an operator of them.
func DescribeStrays(holder string, strays worker.Some) string {
	return holder + " has keys or values with bytes that are reserved for Redis collections, although they are none. " +
		"They are kept, and can be read and deleted, but such bytes cannot be written again:" + list(strays)
}

func list(s worker.Some) string {
	var b strings.Builder
	for _, key := range s.Keys {
		fmt.Fprintf(&b, "\n  %q", key)
	}
	if more := s.Count - int64(len(s.Keys)); more > 0 {
		fmt.Fprintf(&b, "\n  and %d more", more)
	}
	return b.String()
}
