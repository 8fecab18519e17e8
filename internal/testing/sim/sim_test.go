package sim

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

var (
	seeds      = flag.Uint64("seeds", 60, "how many seeds TestSeeds runs")
	firstSeed  = flag.Uint64("from", 1, "the first of them")
	failures   = flag.Int("failures", 10, "stop after this many have failed")
	replay     = flag.Uint64("replay", 0, "the seed that TestReplay traces")
	disastrous = flag.Bool("disaster", false, "the seed is one of TestDisasters")
	withCopies = flag.Bool("copies", false, "the seed is one of TestCopies")
	badPages   = flag.Bool("bad-pages", false, "the seed is one of TestBadPages")
	fullDrift  = flag.Bool("full-drift", false, "the seed is one of TestLeasesAndExpiryAtFullDrift")
	underLoad  = flag.String("load", "", "the seed is one of this scene of TestLoad")
	withPosts  = flag.Bool("posts", false, "the seed is one of TestPosts")
	withClaims = flag.Bool("claims", false, "the seed is one of TestClaims")
	withTxns   = flag.Bool("transactions", false, "the seed is one of TestTransactions")
)

// rareStates are those that a large run must reach, or it shows little.
var rareStates = []string{
	"commit-while-joint", "crash-in-mid-sync", "elected-while-joint", "leader-transfer", "move-abandoned", "move-done",
	"node-destroyed", "node-drains", "node-joins", "probe-without-majority", "read-failed", "repairs-checked",
	"entry-rots", "restart-for-lost-entry", "start-with-lost-entry",
	"replica-damaged", "snapshot-broken", "snapshot-without-room", "split-many",
	"split-races-snapshot", "two-configs-behind", "voter-takes-snapshot", "write-answered-after-unknown",
	"skipped", "commit-while-log-only", "zombie-told", "zombie-wakes", "decided-by-moved", "write-answered-across-split", "retry-forgotten",
	"chain-undecided", "chain-retried-across-split", "link-out-of-order", "link-value-lost", "link-too-long", "key-swept",
}

// TestSeeds runs seeds on all cores:
//
//	go test ./internal/testing/sim -run Seeds -v -timeout 0 -seeds 100000
func TestSeeds(t *testing.T) { runSeeds(t, Run, rareStates) }

// TestDisasters does the same for runs that end in `drover recover`.
func TestDisasters(t *testing.T) { runSeeds(t, RunDisaster, rareDisasters) }

var rareDisasters = []string{
	"survivor-is-joint", "survivor-missed-a-split", "store-set-aside", "ranges-held-up", "acknowledged-write-lost", "unanswered-write-kept",
	"recovery-interrupted-at-bar", "recovery-interrupted-at-fence", "recovery-interrupted-at-rebuild", "recovery-interrupted-at-entries",
}

// TestDisastersAmidTransactions runs a sixteenth as many, from FirstSeedOfPairs on.
func TestDisastersAmidTransactions(t *testing.T) {
	defer func(all, first uint64) { *seeds, *firstSeed = all, first }(*seeds, *firstSeed)
	*seeds, *firstSeed = max(*seeds/16, 1), *firstSeed+FirstSeedOfPairs
	runSeeds(t, RunDisaster, []string{"torn-write-named"})
}

// TestLaggingVoters runs a quarter as many of each of four kinds, from FirstLaggingSeed on.
func TestLaggingVoters(t *testing.T) {
	defer func(all, first uint64) { *seeds, *firstSeed = all, first }(*seeds, *firstSeed)
	*seeds, *firstSeed = max(*seeds/4, 1), *firstSeed+FirstLaggingSeed
	for name, run := range kindsOfRun {
		t.Run(name, func(t *testing.T) { runSeeds(t, run, []string{"skipped", "commit-while-log-only", "tail-given"}) })
	}
}

// TestFiveReplicas runs a quarter as many of each of four kinds, from FirstSeedOfFive on.
func TestFiveReplicas(t *testing.T) {
	defer func(all, first uint64) { *seeds, *firstSeed = all, first }(*seeds, *firstSeed)
	*seeds, *firstSeed = max(*seeds/4, 1), *firstSeed+FirstSeedOfFive
	for name, run := range kindsOfRun {
		t.Run(name, func(t *testing.T) { runSeeds(t, run, []string{"replicas-set-to-3", "replicas-set-to-5"}) })
	}
}

// TestMerges runs a twelfth as many of each of four kinds, in three kinds of world, with MergingSeeds added.
func TestMerges(t *testing.T) {
	defer func(all, first uint64) { *seeds, *firstSeed = all, first }(*seeds, *firstSeed)
	first := *firstSeed + MergingSeeds
	*seeds = max(*seeds/12, 1)
	for world, offset := range map[string]uint64{"three": 0, "five": FirstSeedOfFive, "lagging": FirstLaggingSeed} {
		*firstSeed = first + offset
		for name, run := range kindsOfRun {
			t.Run(world+"-"+name, func(t *testing.T) { runSeeds(t, run, []string{"merged", "thawed", "restored"}) })
		}
	}
}

var kindsOfRun = map[string]func(uint64, io.Writer) Result{"plain": Run, "disaster": RunDisaster, "copies": RunWithCopies, "transactions": RunWithTransactions}

// TestCopies does the same for runs in which nodes restart from copies of their directories.
func TestCopies(t *testing.T) { runSeeds(t, RunWithCopies, []string{"start-from-copy"}) }

// TestBadPages does the same for runs in which restarts rebuild a page of the log.
func TestBadPages(t *testing.T) { runSeeds(t, RunWithBadPages, []string{"page-rebuilt"}) }

// TestLeasesAndExpiryAtFullDrift does the same for runs that have both, and the worst clocks that are allowed. Most other runs with expiry have good ones.
func TestLeasesAndExpiryAtFullDrift(t *testing.T) {
	runSeeds(t, runAtFullDrift, []string{"key-swept"})
}

func runAtFullDrift(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	p := drawProfile(d)
	p.driftPPM, p.expiringKeys = maxDriftPPM, max(p.expiringKeys, 1)
	c := newCluster(d, p, trace)
	return c.result(seed, c.play)
}

// TestLoad does the same for runs in which work costs CPU. They are long, so each scene gets a thirtieth as many.
func TestLoad(t *testing.T) {
	defer func(all uint64) { *seeds = all }(*seeds)
	*seeds = max(*seeds/30, 1)
	for _, s := range scenes {
		t.Run(s.name, func(t *testing.T) {
			if bug, open := openLoadBugs[s.name]; !open || !knownbug.Expect(t, bug[0], bug[1]) {
				runSeeds(t, s.run, nil)
			}
		})
	}
}

// openLoadBugs has the name and the symptom of the bug that a scene shows.
var openLoadBugs = map[string][2]string{
	"surge": {"overload-ends-redis-writes-unknown", "writes as unknown"},
}

func runSeeds(t *testing.T, run func(uint64, io.Writer) Result, rareStates []string) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // Runs leave much garbage and keep nothing.
	var (
		mu          sync.Mutex
		total       = Counts{}
		ran, failed int
		simulated   time.Duration
		digest      uint64 // The same for the same seeds, on any number of cores.
		taken       atomic.Uint64
		workers     sync.WaitGroup
	)
	record := func(seed uint64, r Result) (more bool) {
		mu.Lock()
		defer mu.Unlock()
		ran, simulated, digest = ran+1, simulated+r.Elapsed, digest+r.Digest
		for name, n := range r.Counts {
			total[name] += n
		}
		if r.Counts[slowElection] > 0 {
			t.Logf("seed %d: %s", seed, slowElection)
		}
		if r.Violation != nil {
			failed++
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		return failed < *failures
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1); i <= *seeds; i = taken.Add(1) {
				if seed := *firstSeed + i - 1; !record(seed, run(seed, nil)) {
					taken.Store(*seeds)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d failed, %.1f simulated hours, digest %x\n%s", ran, failed, simulated.Hours(), digest, table(total))
	if failed > 0 {
		t.Log("to trace one: go test ./internal/testing/sim -run Replay -v -replay SEED, with -disaster for one of TestDisasters, -copies for one of TestCopies, -transactions for one of TestTransactions, -posts for one of TestPosts, -claims for one of TestClaims, -load SCENE for one of TestLoad, or -bad-pages for one of TestBadPages")
		return
	}
	for _, name := range rareStates {
		if ran >= 1000 && total[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

// With -race this shows that a store's shards keep to themselves, also through splits,
// moves and faults, which real load seldom brings into one turn.
func TestShardsSideBySide(t *testing.T) {
	for i := range *seeds/4 + *seeds/20 {
		seed := *firstSeed + i
		if i >= *seeds/4 {
			seed += MergingSeeds
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := run(seed, nil, true); r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func table(counts Counts) (s string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		s += fmt.Sprintf("%12d %s\n", counts[name], name)
	}
	return s
}

// TestReplay prints the story of one seed.
func TestReplay(t *testing.T) {
	if *replay == 0 {
		t.Skip("needs -replay SEED")
	}
	out := bufio.NewWriter(os.Stdout)
	run := Run
	if *disastrous {
		run = RunDisaster
	} else if *withCopies {
		run = RunWithCopies
	} else if *badPages {
		run = RunWithBadPages
	} else if *fullDrift {
		run = runAtFullDrift
	} else if *withTxns {
		run = RunWithTransactions
	} else if *withPosts {
		run = RunWithPosts
	} else if *withClaims {
		run = runWithClaims
	} else if *underLoad != "" {
		run = scenes[slices.IndexFunc(scenes, func(s scene) bool { return s.name == *underLoad })].run
	}
	r := run(*replay, out)
	must(out.Flush())
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

func TestSameSeedSameTrace(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := uint64(1); seed <= 6; seed++ {
		var first, second bytes.Buffer
		traced, untraced := Run(seed, &first), Run(seed, nil)
		Run(seed, &second)
		if traced.Violation == nil && !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two traces", seed)
		}
		if traced.Digest != untraced.Digest {
			t.Errorf("seed %d runs differently when it is traced", seed)
		}
		digests[traced.Digest] = true
	}
	if len(digests) != 6 {
		t.Errorf("6 seeds gave %d different runs", len(digests))
	}
}
