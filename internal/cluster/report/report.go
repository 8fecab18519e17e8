// Package report defines the messages between a node and the coordinator, which runs on the
// planner's node, and their encoding. It does no I/O.
//
// A node sends only what changed since its last report was acknowledged, so an idle one sends the
// same few bytes whatever it holds. Everything in a report can safely be applied twice, given its
// Numbers. A node must report at least once in each Interval, and send again what was not
// acknowledged.
package report

import (
	"math"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/health"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/latency"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
)

// Interval is the longest that a node goes without reporting.
const Interval = time.Second

type (
	// A Run is a random ID of a node's process. It changes at each restart.
	Run uint64
	// A Tenure is a random ID of a coordinator. It changes whenever the system range gets a new leader,
	// and is not zero.
	Tenure uint64
)

// A Report goes from a node to the planner.
type Report struct {
	Node ranges.NodeID
	Run  Run

	// Surveyed names the planner that, with this report, has been told of every
	// replica on the node. Backlog says that more news is waiting to be sent.
	Surveyed Tenure
	Backlog  bool

	Routes []ranges.Route
	Loads  []Load // Of ranges whose routes are in this report or an earlier one.
	Events []api.Event
	Counts Counts
	Peers  ranges.PeerView // As of the last Vitals.
	Vitals *Vitals         // Once in each Interval.

	// The version of the node's member list, and how far it has read the coordinator's range map.
	MemberList uint64
	RangeMap   rangemap.Cursor

	Numbers Numbers
}

// Numbers let the planner count once the events and vitals that it is sent twice. Each counts from 1 within a Run.
// Both are zero before version.NumberedReports.
type Numbers struct {
	FirstEvent uint64 // That of Events[0]. The others follow it.
	Vitals     uint64
}

// A Load is what a node reports of one of its replicas. If Leads is false, only Range is set.
type Load struct {
	Range      ranges.RangeID
	Leads      bool
	Bytes      int64
	WritesPerS float64
	ReadsPerS  float64
	Stuck      string
	Commits    health.Verdict
	Voters     ranges.NodeVerdicts
}

// Counts are a node's own totals, against which the planner checks its view.
type Counts struct {
	Replicas, Garbage int   // Garbage includes the replicas that a recovery has set aside.
	Waiting           int   // Replicas that have no data. Replicas leaves them out.
	Moves             Tally // Those that this run ended, as their leader.
}

// A Tally counts moves by how they ended.
type Tally struct{ Done, Abandoned int }

// Disk is the room on a node's disk, in bytes.
type Disk struct {
	ranges.Room
	Total int64
}

// Pace is how fast a node lets snapshots go, in each direction.
type Pace struct {
	BytesPerS int64
	Limit     string // What sets that, for people. It is empty unless the pace holds snapshots up.
}

// Vitals are a node's health over the last Interval.
type Vitals struct {
	Disk        Disk
	Damage      api.Damage
	Pace        Pace
	IO          api.IO
	CPU         float64 // Cores in use.
	Cores       int
	Sync        time.Duration // The median sync of the log; zero if there was none.
	LongestSync time.Duration // Of the log, since the last report.
	Write, Read latency.Histogram
	Failures    api.Failures
}

// Rates returns how many writes and reads the node served each second.
func (v *Vitals) Rates() (writesPerS, readsPerS float64) {
	return float64(v.Write.Count()) / Interval.Seconds(), float64(v.Read.Count()) / Interval.Seconds()
}

// A Reply answers a Report.
type Reply struct {
	Tenure     Tenure
	Survey     bool   // The counts do not add up: report every replica again.
	MemberList []byte // Empty unless it is newer than the node's.
	RangeMap   rangemap.Delta
}

// Append appends r's encoding to b.
func (r *Report) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, r.Node), r.Run)
	b = codec.AppendBool(codec.AppendUint(b, r.Surveyed), r.Backlog)
	b = appendList(b, r.Routes, ranges.Route.Append)
	b = appendList(b, r.Loads, Load.append)
	b = appendList(b, r.Events, appendEvent)
	for _, n := range []int{r.Counts.Replicas, r.Counts.Garbage, r.Counts.Waiting, r.Counts.Moves.Done, r.Counts.Moves.Abandoned} {
		b = codec.AppendInt(b, n)
	}
	b = appendVerdicts(codec.AppendInt(codec.AppendInt(b, r.Peers.Peers), r.Peers.Live), r.Peers.Verdicts)
	b = appendList(b, r.Peers.Slow, func(id ranges.NodeID, b []byte) []byte { return codec.AppendUint(b, id) })
	b = appendDelays(b, &r.Peers)
	b = codec.AppendBool(b, r.Vitals != nil)
	if r.Vitals != nil {
		b = r.Vitals.append(b)
	}
	b = r.RangeMap.Append(codec.AppendUint(b, r.MemberList))
	if r.Numbers == (Numbers{}) {
		return b
	}
	return codec.AppendUint(codec.AppendUint(b, r.Numbers.FirstEvent), r.Numbers.Vitals)
}

// Read reads r from in.
func (r *Report) Read(in *codec.Reader) {
	*r = Report{
		Node: codec.Uint[ranges.NodeID](in), Run: codec.Uint[Run](in),
		Surveyed: codec.Uint[Tenure](in), Backlog: in.Bool(),
		Routes: readList(in, ranges.ReadRoute),
		Loads:  readList(in, readLoad),
		Events: readList(in, readEvent),
		Counts: Counts{Replicas: int(in.Int()), Garbage: int(in.Int()), Waiting: int(in.Int()), Moves: Tally{int(in.Int()), int(in.Int())}},
	}
	r.Peers = ranges.PeerView{Peers: int(in.Int()), Live: int(in.Int()), Verdicts: readVerdicts(in)}
	r.Peers.Slow = readList(in, codec.Uint[ranges.NodeID])
	readDelays(in, &r.Peers)
	if in.Bool() {
		r.Vitals = readVitals(in)
	}
	r.MemberList, r.RangeMap = codec.Uint[uint64](in), rangemap.ReadCursor(in)
	if in.More() {
		r.Numbers = Numbers{FirstEvent: codec.Uint[uint64](in), Vitals: codec.Uint[uint64](in)}
	}
}

// Append appends r's encoding to b.
func (r *Reply) Append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendUint(b, r.Tenure), r.Survey)
	return r.RangeMap.Append(codec.AppendBytes(b, r.MemberList))
}

// Read reads r from in, which it aliases.
func (r *Reply) Read(in *codec.Reader) {
	*r = Reply{Tenure: codec.Uint[Tenure](in), Survey: in.Bool(), MemberList: in.Bytes(), RangeMap: rangemap.ReadDelta(in)}
}

// These flags take the place of a boolean of version 0.2.0, which refuses the second.
const (
	abstains = 1 << iota
	delaysFollow
)

func appendDelays(b []byte, v *ranges.PeerView) []byte {
	var flags uint8
	if v.Abstains {
		flags = abstains
	}
	if len(v.Delays) == 0 {
		return codec.AppendUint(b, flags)
	}
	b = appendRate(codec.AppendUint(b, flags|delaysFollow), v.Busy)
	return appendList(b, v.Delays, func(d ranges.NodeDelay, b []byte) []byte {
		return codec.AppendInt(codec.AppendUint(b, d.Node), d.Delay)
	})
}

func readDelays(in *codec.Reader, v *ranges.PeerView) {
	flags := codec.Uint[uint8](in)
	v.Abstains = flags&abstains != 0
	if flags&delaysFollow == 0 {
		return
	}
	busy := readRate(in)
	v.Delays = readList(in, func(in *codec.Reader) ranges.NodeDelay {
		return ranges.NodeDelay{Node: codec.Uint[ranges.NodeID](in), Delay: time.Duration(in.Int())}
	})
	if len(v.Delays) > 0 {
		v.Busy = busy
	}
}

func (l Load) append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendUint(b, l.Range), l.Leads)
	if !l.Leads {
		return b
	}
	b = appendRate(appendRate(codec.AppendInt(b, l.Bytes), l.WritesPerS), l.ReadsPerS)
	return appendVerdicts(codec.AppendUint(codec.AppendBytes(b, l.Stuck), l.Commits), l.Voters)
}

func readLoad(in *codec.Reader) Load {
	l := Load{Range: codec.Uint[ranges.RangeID](in), Leads: in.Bool()}
	if l.Leads {
		l.Bytes, l.WritesPerS, l.ReadsPerS, l.Stuck = in.Int(), readRate(in), readRate(in), string(in.Bytes())
		l.Commits, l.Voters = readVerdict(in), readVerdicts(in)
	}
	return l
}

func appendVerdicts(b []byte, list ranges.NodeVerdicts) []byte {
	return appendList(b, list, func(v ranges.NodeVerdict, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(b, v.Node), v.Verdict)
	})
}

func readVerdicts(in *codec.Reader) ranges.NodeVerdicts {
	return readList(in, func(in *codec.Reader) ranges.NodeVerdict {
		return ranges.NodeVerdict{Node: codec.Uint[ranges.NodeID](in), Verdict: readVerdict(in)}
	})
}

// readVerdict takes one that this version does not know for a voter that does not keep up.
func readVerdict(in *codec.Reader) health.Verdict {
	if v := codec.Uint[health.Verdict](in); v < health.Verdicts {
		return v
	}
	return health.Lagging
}

func (v *Vitals) append(b []byte) []byte {
	for _, bytes := range [...]int64{v.Disk.Free, v.Disk.Margin, v.Disk.Reserve, v.Disk.Total} {
		b = codec.AppendInt(b, bytes)
	}
	b = appendDamage(b, v.Damage)
	b = v.Pace.append(b)
	for _, count := range v.IO.Counts() {
		b = codec.AppendInt(b, *count)
	}
	b = codec.AppendInt(codec.AppendInt(appendRate(b, v.CPU), v.Cores), v.Sync)
	b = codec.AppendInt(b, v.LongestSync)
	b = v.Read.Append(v.Write.Append(b))
	for _, count := range v.Failures.Counts() {
		b = codec.AppendInt(b, *count)
	}
	return b
}

func readVitals(in *codec.Reader) *Vitals {
	return &Vitals{
		Disk:   Disk{Room: ranges.Room{Free: in.Int(), Margin: in.Int(), Reserve: in.Int()}, Total: in.Int()},
		Damage: readDamage(in),
		Pace:   readPace(in),
		IO:     readIO(in),
		CPU:    readRate(in), Cores: int(in.Int()), Sync: time.Duration(in.Int()), LongestSync: time.Duration(in.Int()),
		Write: latency.Read(in), Read: latency.Read(in), Failures: readFailures(in),
	}
}

// append leaves out a pace that holds nothing up.
func (p Pace) append(b []byte) []byte {
	b = codec.AppendBytes(b, p.Limit)
	if p.Limit == "" {
		return b
	}
	return codec.AppendInt(b, p.BytesPerS)
}

func readPace(in *codec.Reader) Pace {
	p := Pace{Limit: string(in.Bytes())}
	if p.Limit != "" {
		p.BytesPerS = in.Int()
	}
	return p
}

func readIO(in *codec.Reader) (io api.IO) {
	for _, count := range io.Counts() {
		*count = in.Int()
	}
	return io
}

func readFailures(in *codec.Reader) (f api.Failures) {
	for _, count := range f.Counts() {
		*count = in.Int()
	}
	return f
}

// warningFollows parts a finding from a warning, which travels as one more, as version 0.2.0 sends it.
const warningFollows = "\nWarning  "

func appendDamage(b []byte, d api.Damage) []byte {
	if d.Warning != "" {
		d.Count, d.What = d.Count+1, d.What+warningFollows+d.Warning
	}
	b = codec.AppendInt(b, d.Count)
	if d.Count == 0 {
		return b
	}
	return codec.AppendBytes(codec.AppendInt(b, d.At.Unix()), d.What)
}

func readDamage(in *codec.Reader) api.Damage {
	d := api.Damage{Count: int(in.Int())}
	if d.Count != 0 {
		d.At, d.What = time.Unix(in.Int(), 0).UTC(), string(in.Bytes())
	}
	if what, warning, warns := strings.Cut(d.What, warningFollows); warns && warning != "" && d.Count > 0 {
		d.Count, d.What, d.Warning = d.Count-1, what, warning
	}
	return d
}

// appendEvent leaves out the time: the planner stamps events with its own clock.
func appendEvent(e api.Event, b []byte) []byte {
	b = codec.AppendUint(codec.AppendBytes(b, e.Kind), e.Range)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, e.Node), e.From), e.To)
	return codec.AppendBytes(b, e.Reason)
}

func readEvent(in *codec.Reader) api.Event {
	return api.Event{
		Kind: string(in.Bytes()), Range: codec.Uint[ranges.RangeID](in),
		Node: codec.Uint[ranges.NodeID](in), From: codec.Uint[ranges.NodeID](in), To: codec.Uint[ranges.NodeID](in),
		Reason: string(in.Bytes()),
	}
}

// Rates travel in hundredths: two bytes for most, and never NaN.
func appendRate(b []byte, rate float64) []byte {
	return codec.AppendUint(b, uint64(math.Round(max(rate, 0)*100)))
}

func readRate(in *codec.Reader) float64 { return float64(codec.Uint[uint64](in)) / 100 }

func appendList[T any](b []byte, list []T, appendOne func(T, []byte) []byte) []byte {
	b = codec.AppendCount(b, len(list))
	for _, item := range list {
		b = appendOne(item, b)
	}
	return b
}

func readList[T any](in *codec.Reader, readOne func(*codec.Reader) T) []T {
	n := in.Count()
	if n == 0 {
		return nil
	}
	list := make([]T, 0, min(n, 4096))
	for ; n > 0 && in.Err() == nil; n-- {
		list = append(list, readOne(in))
	}
	return list
}
