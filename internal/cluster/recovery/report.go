package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
)

// report says what follows from a diagnosis, for people.
func (r *run) report(s *diagnosis) api.Recovery {
	report := api.Recovery{
		RecoveryRecord: api.RecoveryRecord{Number: s.dead.Recovery, Time: r.now, Lost: r.lost},
		Survivors:      r.survivorIDs(), Working: len(s.working), Earlier: r.Members.Recoveries, Binary: version.Binary,
	}
	report.EarlierNotes, report.Notes = r.notes(s)
	report.EarlierSpans, report.Interrupted = r.fencedBefore(s)
	for _, succession := range r.Members.Successions() {
		if slices.Contains(r.lost, succession.Old.ID) {
			report.Notes = append(report.Notes, succession.Warning())
		}
	}
	logs := byRange(s.Logs)
	if s.dead.System {
		report.System = new(describeStretch(plan.Stretch{From: s.system}, logs, true))
		if len(r.Members.Grants) > 0 {
			report.Notes = append(report.Notes, "The latest changes of grants may be lost, so a right that was withdrawn may be back: see `drover grant`.")
		}
	} else {
		report.Working--
	}
	counts := map[api.Remedy]int{}
	for _, stretch := range s.stretches {
		span := describeStretch(stretch, logs, r.req.AllowEmpty)
		report.Spans = append(report.Spans, span)
		counts[span.Remedy]++
	}
	for _, span := range report.Interrupted {
		counts[span.Remedy]++
	}
	report.Rebuilt, report.Emptied, report.Missing = counts[api.Rebuilt], counts[api.Emptied], counts[api.Missing]
	if report.Rebuilt > 0 || report.Emptied > 0 && report.Working > 0 {
		report.Notes = append(report.Notes, anyMayBeTorn)
	}

	// A crash during a recovery can leave a log of a replaced range that no fence names, and that waits for ever.
	leftOver := len(s.dead.Spans) == 0 && slices.ContainsFunc(s.dead.Ranges, func(id ranges.RangeID) bool { return !s.fences.Lists(id) })
	report.Needed = len(r.lost) > 0 || s.dead.System || report.Rebuilt+report.Emptied > 0 || leftOver || r.interrupted()
	return report
}

// notes returns those of recorded recoveries that name keys. The current ones include those of interrupted recoveries.
func (r *run) notes(s *diagnosis) (recorded, current []string) {
	current = slices.Clone(s.Notes)
	for _, node := range r.survivors {
		for number, notes := range node.Torn {
			if number <= r.Members.LastRecovery() {
				recorded = append(recorded, notes...)
			} else {
				current = append(current, notes...)
			}
		}
	}
	slices.Sort(recorded)
	slices.Sort(current)
	return slices.Compact(recorded), slices.Compact(current)
}

// fencedBefore returns the keys that earlier recoveries found dead. It lists separately the keys of
// interrupted recoveries, which have left no record. Of those it lists only the ones that work again,
// since the rest are still dead, and so are in this recovery's own report.
func (r *run) fencedBefore(s *diagnosis) (recorded []api.KeySpan, interrupted []api.DeadSpan) {
	var old, recent []ranges.Span
	for _, f := range s.fences {
		if f.Recovery <= r.Members.LastRecovery() {
			old = append(old, f.Spans...)
		} else {
			recent = append(recent, f.Spans...)
		}
	}
	for _, span := range ranges.Union(old...) {
		recorded = append(recorded, api.KeySpanOf(span))
	}
	working := s.dead.Spans.Complement()
	var rebuilt ranges.Spans
	for _, span := range ranges.Union(recent...) {
		rebuilt = append(rebuilt, working.Within(span)...)
	}
	return recorded, r.fatesOf(rebuilt)
}

// fatesOf says what interrupted recoveries did to some keys. The last one that found a key dead has made
// the range that holds it, and saved its report first. A key that no surviving report has counts as rebuilt.
func (r *run) fatesOf(rest ranges.Spans) (fates []api.DeadSpan) {
	reports := map[ranges.Recovery][]api.DeadSpan{}
	for _, node := range r.survivors {
		maps.Copy(reports, node.Unrecorded)
	}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(reports))) {
		told := rest.Complement()
		for _, fate := range reports[number] {
			if fate.Remedy == api.Missing || number <= r.Members.LastRecovery() {
				continue
			}
			for _, part := range rest.Within(fate.Span()) {
				fate.KeySpan = api.KeySpanOf(part)
				fates, told = append(fates, fate), append(told, part)
			}
		}
		rest = ranges.Union(told...).Complement()
	}
	for _, span := range rest {
		fates = append(fates, api.DeadSpan{KeySpan: api.KeySpanOf(span), Remedy: api.Rebuilt})
	}
	slices.SortFunc(fates, func(a, b api.DeadSpan) int { return cmp.Compare(a.Start, b.Start) })
	return fates
}

func describeStretch(stretch plan.Stretch, logs map[ranges.RangeID][]plan.Log, allowEmpty bool) api.DeadSpan {
	span := api.DeadSpan{KeySpan: api.KeySpanOf(stretch.Span), Remedy: api.Missing, Damaged: stretch.Damaged, EmptyLeftover: stretch.EmptyLeftover}
	if c := stretch.From; stretch.HasCopy() {
		span.Remedy, span.Node, span.Dir, span.Range, span.Bytes = api.Rebuilt, c.Node, c.Dir, c.Desc.ID, c.Bytes
		span.Leftover = c.Leftover
		if c.Addr != "" {
			span.Dir += " at " + c.Addr
		}
		for _, segment := range plan.Replay(c.Desc, c.Applied, logs[c.Desc.ID]) {
			span.Entries += int(segment.Last-segment.First) + 1
		}
	} else if allowEmpty {
		span.Remedy = api.Emptied
	}
	return span
}
