package chaos

import (
	"fmt"
	"strings"
	"time"
)

// A Promise is one thing that a run checks.
type Promise string

// The promises, each checked and reported under its own name.
const (
	Durable      Promise = "nothing acknowledged is lost, reordered or applied twice"
	Linearizable Promise = "each key's history is linearizable, and none expires early or comes back"
	Serializable Promise = "transactions are whole and strictly serializable, and a bank keeps its total"
	Delivers     Promise = "a subscriber gets every confirmed message once and in order, or is closed"
	KeepsJobs    Promise = "a queue doubles no job, and loses none but to a pop without an answer"
	InOrder      Promise = "a Redis connection's commands take effect in the order sent, whatever their keys"
	Available    Promise = "a range that can reach its majorities answers in time"
	Refuses      Promise = "a range that cannot refuses with a retryable error"
	StepsDown    Promise = "a leader that cannot reach its majorities steps down"
	Sheds        Promise = "overload alone ends no write as unknown"
	Fenced       Promise = "no removed replica leads or serves, and no replica ID comes back"
	Heals        Promise = "when faults stop, load evens out and all replicas are equal"
	Truthful     Promise = "status never says healthy while a range has been silent for 10 s"
	Expires      Promise = "no key outlives its time by over a second and 0.1%, under one leader"
	Survives     Promise = "no node crashes, and only spoiled disks are given up"
	Upgrades     Promise = "two versions agree, and nothing new is used until no old node remains"
)

// Promises lists those that every run checks.
var Promises = []Promise{Durable, Linearizable, Serializable, InOrder, Delivers, KeepsJobs, Expires, Available, Refuses, StepsDown, Sheds, Fenced, Heals, Truthful, Survives}

// A Violation is one breach of a promise, at times counted from the run's start.
type Violation struct {
	Promise  Promise
	From, To time.Duration
	Detail   string
}

func (v Violation) String() string {
	return fmt.Sprintf("%.1fs-%.1fs: %s", v.From.Seconds(), v.To.Seconds(), v.Detail)
}

// A Result is the verdict on a run, and how much the run had to go on.
type Result struct {
	Seed       uint64
	Violations []Violation
	Undecided  int    // How many of them are only a key whose check ran out of time.
	Evidence   string // The directory that the run left behind, if it did.
	Upgraded   bool   // The run included an upgrade.

	Faults, Ranges, Moves             int
	Elections, JointElections         int
	Answered, NotApplied, Unknown     int
	DirectReads, WithoutMajority      int
	CutOffRefusals, SurgeWrites       int
	ExpiredKeys, Transactions         int
	RedisTransactions, RedisUndecided int
	Deliveries, Jobs                  int
	OrderedReads                      int
	LongSilences, HealthyStatuses     int
	LongestSilenceDespiteMajority     time.Duration
}

func (r Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Seed %d: %d faults, %d ranges, %d moves, %d elections (%d in a joint configuration).\n",
		r.Seed, r.Faults, r.Ranges, r.Moves, r.Elections, r.JointElections)
	fmt.Fprintf(&b, "Requests: %d answered, %d not applied, %d unknown; %d read straight from a node, %d judged without a majority.\n",
		r.Answered, r.NotApplied, r.Unknown, r.DirectReads, r.WithoutMajority)
	fmt.Fprintf(&b, "Refusals by a replica that was cut off from its majority: %d. Writes in a surge with no other fault: %d.\n", r.CutOffRefusals, r.SurgeWrites)
	fmt.Fprintf(&b, "Keys that were seen to expire: %d. Transactions that committed: %d, and %d through Redis, where %d ended as unknown.\n",
		r.ExpiredKeys, r.Transactions, r.RedisTransactions, r.RedisUndecided)
	fmt.Fprintf(&b, "Messages that subscribers heard: %d. Jobs that went through queues: %d.\n", r.Deliveries, r.Jobs)
	fmt.Fprintf(&b, "Status said healthy %d times, which were held against %d silences of over %v.\n", r.HealthyStatuses, r.LongSilences, noticeWithin)
	fmt.Fprintf(&b, "The longest that a range with a majority was silent: %.1fs.\n\n", r.LongestSilenceDespiteMajority.Seconds())
	b.WriteString(r.Verdicts(Promises...))
	if r.Upgraded {
		b.WriteString(r.Verdicts(Upgrades))
	}
	return b.String()
}

// judged reports whether the check of p had anything to judge.
func (r Result) judged(p Promise) bool {
	switch p {
	case Expires:
		return r.ExpiredKeys > 0
	case Serializable:
		return r.Transactions > 0 && r.RedisTransactions > 0
	case Delivers:
		return r.Deliveries > 0
	case KeepsJobs:
		return r.Jobs > 0
	case InOrder:
		return r.OrderedReads > 0
	case Refuses:
		return r.WithoutMajority > 0
	case StepsDown:
		return r.CutOffRefusals > 0
	case Sheds:
		return r.SurgeWrites > 0
	case Fenced:
		return r.Moves > 0 && r.Elections > 0 && r.DirectReads > 0
	case Truthful:
		return r.LongSilences > 0 && r.HealthyStatuses > 0
	}
	return r.Answered > 0
}

// Verdicts says of each promise whether it was kept, or that the run did not try it.
func (r Result) Verdicts(promises ...Promise) string {
	var b strings.Builder
	for _, p := range promises {
		var broken []Violation
		for _, v := range r.Violations {
			if v.Promise == p {
				broken = append(broken, v)
			}
		}
		if len(broken) == 0 && !r.judged(p) {
			fmt.Fprintf(&b, "-     %s (not tried)\n", p)
			continue
		} else if len(broken) == 0 {
			fmt.Fprintf(&b, "ok    %s\n", p)
			continue
		}
		count := fmt.Sprint(len(broken))
		if p == Linearizable {
			count = fmt.Sprintf("%d violated, %d undecided", len(broken)-r.Undecided, r.Undecided)
		}
		fmt.Fprintf(&b, "FAIL  %s (%s)\n", p, count)
		for _, v := range broken[:min(len(broken), 5)] {
			fmt.Fprintf(&b, "        %v\n", v)
		}
	}
	return b.String()
}
