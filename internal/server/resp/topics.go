package resp

import (
	"iter"
	"strings"

	"github.com/drover-kv/drover/internal/base/codec"
)

const ofChannel, ofPattern = 0, 1

const (
	// gramBytes is the longest piece of a pattern by which it is found.
	gramBytes = 8

	// Matching is counted in steps, each of which reads about one byte of a pattern. Finding a piece takes lookupSteps.
	// A message brings freeSteps, which cost about as much as the rest of its way. No more than maxSteps are ever taken at once.
	lookupSteps, freeSteps, maxSteps = 8, 2 << 10, 16 << 20
)

// A topic is a channel or a pattern that has subscribers.
type topic struct {
	kind int
	name string

	subscribers map[*subscriber]struct{} // In a hub.
	count       int                      // In a census.

	glob    pattern
	bucket  bucket
	place   int    // In that.
	tried   uint64 // The latest match that has come to its bucket, if it is the first there.
	spent   int    // Steps,
	spentIn uint64 // since topics.period took this value.
}

// topics finds those that fit a channel, without trying every pattern. A pattern lies in the bucket of its literal prefix and of one later
// piece of literal text, so only channels that have both lead to it. The zero value is empty. It is not safe for concurrent use.
type topics struct {
	byName   [2]map[string]*topic
	prefixes map[string]*prefix
	lengths  map[int]int // How many prefixes have each.
	buckets  map[bucket][]*topic

	matches, period uint64
}

type prefix struct {
	text  string
	grams [gramBytes + 1]int32 // How many of its patterns have a piece of each length.
}

type bucket struct {
	*prefix
	gram string
}

// open returns a topic, which it adds if need be.
func (ts *topics) open(kind int, name string) *topic {
	if ts.buckets == nil {
		*ts = topics{byName: [2]map[string]*topic{{}, {}}, prefixes: map[string]*prefix{}, lengths: map[int]int{}, buckets: map[bucket][]*topic{}}
	}
	t := ts.byName[kind][name]
	if t == nil {
		t = &topic{kind: kind, name: name}
		ts.byName[kind][name] = t
		if kind == ofPattern {
			ts.file(t)
		}
	}
	return t
}

// file puts a pattern into the emptiest of the buckets that would do.
func (ts *topics) file(t *topic) {
	t.glob = pattern(t.name)
	runs := t.glob.literals()
	if ts.prefixes[runs[0]] == nil {
		ts.prefixes[runs[0]] = &prefix{text: runs[0]}
		ts.lengths[len(runs[0])]++
	}
	t.bucket = bucket{prefix: ts.prefixes[runs[0]]}
	for gram := range gramsOf(runs[1:]) {
		other := bucket{t.bucket.prefix, gram}
		if more := len(ts.buckets[other]) - len(ts.buckets[t.bucket]); t.bucket.gram == "" || more < 0 || more == 0 && len(gram) > len(t.bucket.gram) {
			t.bucket = other
		}
	}
	t.bucket.grams[len(t.bucket.gram)]++
	t.place, ts.buckets[t.bucket] = len(ts.buckets[t.bucket]), append(ts.buckets[t.bucket], t)
}

// gramsOf yields pieces that cover the runs.
func gramsOf(runs []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, run := range runs {
			for i := 0; i < len(run); i += gramBytes {
				end := min(i+gramBytes, len(run))
				if !yield(strings.Clone(run[max(end-gramBytes, 0):end])) { // A copy, or it would keep its run.
					return
				}
			}
		}
	}
}

func (ts *topics) remove(t *topic) {
	delete(ts.byName[t.kind], t.name)
	if t.kind == ofChannel {
		return
	}
	b, all := t.bucket, ts.buckets[t.bucket]
	last := len(all) - 1
	all[t.place], all[last].place = all[last], t.place
	all[last], ts.buckets[b] = nil, all[:last]
	if last == 0 {
		delete(ts.buckets, b)
	}
	b.grams[len(b.gram)]--
	if b.grams == (prefix{}).grams {
		delete(ts.prefixes, b.text)
		ts.lengths[len(b.text)]--
		if ts.lengths[len(b.text)] == 0 {
			delete(ts.lengths, len(b.text))
		}
	}
}

// charge adds to what a topic has cost in this period.
func (ts *topics) charge(t *topic, steps int) { t.spent, t.spentIn = ts.spentOn(t)+steps, ts.period }

func (ts *topics) spentOn(t *topic) int {
	if t.spentIn != ts.period {
		return 0
	}
	return t.spent
}

// match returns the channel's own topic, and then the patterns that fit it. It gives up once it has taken more steps than it may.
func (ts *topics) match(channel []byte, may int) (found []*topic, steps int) {
	if t := ts.byName[ofChannel][string(channel)]; t != nil {
		found = append(found, t)
	}
	ts.matches++
	for b := range ts.bucketsOf(channel, &steps) {
		all := ts.buckets[b]
		if len(all) > 0 && all[0].tried != ts.matches {
			all[0].tried = ts.matches
			for i := 0; i < len(all) && steps <= may; i++ {
				fits, took := all[i].glob.match(channel)
				ts.charge(all[i], took+lookupSteps)
				steps += took + lookupSteps
				if fits {
					found = append(found, all[i])
				}
			}
		}
		if steps > may {
			break
		}
	}
	return found, steps
}

// bucketsOf yields all in which a pattern that fits could lie, perhaps several times. It adds to steps.
func (ts *topics) bucketsOf(channel []byte, steps *int) iter.Seq[bucket] {
	return func(yield func(bucket) bool) {
		if len(ts.lengths) == 0 {
			return
		}
		text := codec.View(channel)
		for length := range ts.lengths {
			if length > len(text) {
				continue
			}
			*steps += lookupSteps + length/lookupSteps
			p := ts.prefixes[text[:length]]
			for n := 0; p != nil && n <= gramBytes; n++ {
				for i := length; p.grams[n] > 0 && i+n <= len(text) && (n > 0 || i == length); i++ {
					*steps += lookupSteps
					if !yield(bucket{p, text[i : i+n]}) {
						return
					}
				}
			}
		}
	}
}
