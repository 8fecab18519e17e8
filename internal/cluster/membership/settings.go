package membership

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/base/bytesize"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// Settings are the cluster's settings, parsed.
type Settings struct {
	Replicas       int
	RangeBytes     int64
	SplitByLoad    bool
	Merge          bool
	AllowFlush     bool
	DeadAfter      time.Duration
	ZoneDeadAfter  time.Duration // At least DeadAfter.
	ForgetAfter    time.Duration
	MoveBytesPerS  int64 // A fixed pace, which only storage that falls behind lowers. Zero is automatic.
	KeepWhole      []ranges.RangeID
	LogRetention   int64 // Bytes; zero for the log's own default.
	ScrubBytesPerS int64 // Zero for no scrub.
}

type setting struct {
	name, standard, help string
	parse                func(s *Settings, value string) error
}

var settings = []setting{
	// Five let a range lose two nodes. They are off because they take five thirds of the disk, and twice the traffic between
	// nodes. Set it where a node may fail while another is down for upkeep. See journal/decisions/five-replicas.md.
	{"replicas", "3", "how many nodes hold each range: 3 outlive the loss of one node, and 5 of two", func(s *Settings, v string) error {
		s.Replicas, _ = strconv.Atoi(v)
		if s.Replicas != ranges.Copies && s.Replicas != ranges.MaxCopies {
			return errors.New("3 or 5")
		}
		return nil
	}},
	{"range-size", "256MiB", "a range splits when it grows past this", func(s *Settings, v string) (err error) {
		s.RangeBytes, err = parseBytes(v, 4<<10)
		return err
	}},
	{"split-by-load", "true", "whether busy ranges split, whatever their size", func(s *Settings, v string) (err error) {
		s.SplitByLoad, err = parseBool(v)
		return err
	}},
	{"merge", "true", "whether small neighbouring ranges that take no writes merge", func(s *Settings, v string) (err error) {
		s.Merge, err = parseBool(v)
		return err
	}},
	// It lets a cache library's clear work. It is off because that would also delete every other program's keys.
	// Set it on a cluster that is only a cache. See journal/bugs/clear-of-a-cache-empties-the-cluster.md.
	{"allow-flush", "false", "whether the Redis commands FLUSHDB, FLUSHALL and DELRANGE may delete every key of the cluster", func(s *Settings, v string) (err error) {
		s.AllowFlush, err = parseBool(v)
		return err
	}},
	{"dead-after", "5m", "a node that is silent for this long has its replicas replaced", func(s *Settings, v string) (err error) {
		s.DeadAfter, err = parseDuration(v)
		return err
	}},
	{"zone-dead-after", "auto", "takes the place of dead-after while all of a zone's nodes are silent; auto is 12 times as long", func(s *Settings, v string) error {
		if v == "auto" {
			s.ZoneDeadAfter = max(12*min(s.DeadAfter, math.MaxInt64/12), s.DeadAfter)
			return nil
		}
		d, err := parseDuration(v)
		if err != nil {
			return fmt.Errorf("auto, or %w", err)
		}
		s.ZoneDeadAfter = max(d, s.DeadAfter)
		return nil
	}},
	{"forget-after", "1h", "a removed node that has been dead for this long leaves the list of nodes, and can never return", func(s *Settings, v string) (err error) {
		s.ForgetAfter, err = parseDuration(v)
		return err
	}},
	// A fixed pace can move data faster or more gently. On flood, 90MiB moved 88 MB/s against 56 to 79, but raised write p99
	// 1.9 times against 1.1 to 1.65. It is off because no one rate suits both large and small ranges. Set it
	// on machines or links of another class than those that were measured. See journal/decisions/pacing.md.
	{"move-rate", "auto", "the bytes a second that a node moves, whatever its latency; auto follows latency", func(s *Settings, v string) (err error) {
		s.MoveBytesPerS, err = parseBytesOrAuto(strings.TrimSuffix(v, "/s"), 1<<10)
		return err
	}},
	// Keeping a range whole lets a benchmark or a test hold on to one hot range; no gain was measured. It is off because
	// splits are what spread a range's load and bound its snapshots. Use it for such trials. See journal/decisions/load-splits.md for splits.
	{"keep-whole", "none", "IDs of ranges that never split or merge by themselves, with commas between", parseKeepWhole},
	// A longer log lets a node that was away catch up without snapshots; that gain was not measured. It is off because the
	// log takes that much disk. Set it if more is written during a restart than auto keeps. See journal/decisions/raft-log.md.
	{"log-retention", "auto", "the least Raft log that a node keeps, so that followers catch up without snapshots; auto is 128MiB, and more is kept for one that is away", func(s *Settings, v string) (err error) {
		s.LogRetention, err = parseBytesOrAuto(v, 1<<20)
		return err
	}},
	{"scrub-rate", "4MiB", "the bytes a second at which a node reads its data to find damage early, or off; its log gets a quarter as much again", func(s *Settings, v string) (err error) {
		if v == "off" {
			return nil
		}
		s.ScrubBytesPerS, err = parseBytes(strings.TrimSuffix(v, "/s"), 64<<10)
		if err != nil {
			return fmt.Errorf("off, or %w", err)
		}
		return nil
	}},
}

func parseBool(v string) (bool, error) {
	b, err := strconv.ParseBool(v)
	if err != nil {
		return false, errors.New("true or false")
	}
	return b, nil
}

func parseDuration(v string) (time.Duration, error) {
	d, err := time.ParseDuration(v)
	if err != nil || d < time.Second {
		return 0, errors.New("a duration of at least 1s, such as 5m")
	}
	return d, nil
}

func parseBytes(v string, least uint64) (int64, error) {
	n, err := bytesize.Parse(v)
	if err != nil {
		return 0, fmt.Errorf("a size of at least %s, but %w", humanize.IBytes(least), err)
	}
	if n < int64(least) || n > 1<<50 {
		return 0, fmt.Errorf("a size of at least %s, such as 64MiB", humanize.IBytes(least))
	}
	return n, nil
}

func parseBytesOrAuto(v string, least uint64) (int64, error) {
	if v == "auto" {
		return 0, nil
	}
	n, err := parseBytes(v, least)
	if err != nil {
		return 0, fmt.Errorf("auto, or %w", err)
	}
	return n, nil
}

func parseKeepWhole(s *Settings, v string) error {
	if v == "none" || v == "" {
		return nil
	}
	for field := range strings.SplitSeq(v, ",") {
		id, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimSpace(field), "r"), 10, 64)
		if err != nil {
			return errors.New("none, or range IDs such as 12,40")
		}
		s.KeepWhole = append(s.KeepWhole, ranges.RangeID(id))
	}
	return nil
}

// Settings returns r's settings. A value that only a newer version understands
// counts as the default.
func (r *List) Settings() Settings {
	var s Settings
	for _, def := range settings {
		if v, set := r.Values[def.name]; !set || def.parse(&s, v) != nil {
			_ = def.parse(&s, def.standard) // A test shows that defaults parse.
		}
	}
	return s
}

// ListSettings returns r's settings as people see them.
func (r *List) ListSettings() []api.Setting {
	list := make([]api.Setting, len(settings))
	for i, def := range settings {
		list[i] = api.Setting{Name: def.name, Value: cmp.Or(r.Values[def.name], def.standard), Default: def.standard, Help: def.help}
	}
	return list
}

// Check returns nil if name is a setting that can take value.
func Check(name, value string) error {
	i := slices.IndexFunc(settings, func(def setting) bool { return def.name == name })
	if i < 0 {
		return api.Errorf(api.Invalid, "there is no setting %q: `drover set` lists them", name)
	}
	if err := settings[i].parse(new(Settings), value); err != nil {
		return api.Errorf(api.Invalid, "%s cannot be %q: it takes %v", name, value, err)
	}
	return nil
}

// maxSettingsBytes leaves room for the members, since the whole list is one value of the system range.
const maxSettingsBytes = 128 << 10

// Set changes one setting.
func (r *List) Set(name, value string) error {
	if err := Check(name, value); err != nil {
		return err
	}
	if name == "replicas" {
		if err := r.checkReplicas(value); err != nil {
			return err
		}
	}
	total := len(value) - len(r.Values[name])
	for _, v := range r.Values {
		total += len(v)
	}
	if total > maxSettingsBytes && len(value) > len(r.Values[name]) {
		return api.Errorf(api.Invalid, "%s is too long: all settings together may take %d bytes", name, maxSettingsBytes)
	}
	if r.Values == nil {
		r.Values = map[string]string{}
	}
	r.Values[name] = value
	return nil
}

// checkReplicas returns nil if the cluster can keep as many replicas as a valid value says.
func (r *List) checkReplicas(value string) error {
	wanted, _ := strconv.Atoi(value)
	staying := 0
	for _, m := range r.Members {
		if !m.Dead && !m.Draining && !m.Displaced {
			staying++
		}
	}
	switch {
	case wanted <= r.Settings().Replicas:
	case staying < wanted:
		return api.Errorf(api.Refused, "%d replicas need as many nodes, and only %d are neither dead nor draining: add nodes first", wanted, staying)
	}
	return nil
}
