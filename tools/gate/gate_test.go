package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
)

func plan(t *testing.T, text string, recorded map[string]time.Duration) []*job {
	t.Helper()
	jobs, err := parsePlan(strings.NewReader(text), recorded)
	if err != nil {
		t.Fatal(err)
	}
	return jobs
}

// starts plays a plan on four cores, each job for its recorded seconds, and says when each began. A job whose command is false fails.
func starts(t *testing.T, text string, room capacity, seconds map[string]time.Duration) string {
	var began []string
	virtual.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var taken [4]sync.Mutex
		zero, jobs, ended := time.Now(), plan(t, text, seconds), 0
		room.cores = []int{0, 1, 2, 3}
		schedule(jobs, room, func(j *job, cores []int) result {
			mu.Lock()
			began = append(began, fmt.Sprintf("%s@%.0f", j.name, time.Since(zero).Seconds()))
			mu.Unlock()
			if room.inIdleClass(j) != (len(cores) == 0) || room.idle == 0 && len(cores) != min(4, j.cores) {
				t.Errorf("%s got cores %v", j.name, cores)
			}
			for _, core := range cores {
				if !taken[core].TryLock() {
					t.Errorf("%s shares core %d", j.name, core)
					continue
				}
				defer taken[core].Unlock()
			}
			time.Sleep(j.expected * time.Second)
			return result{job: j, cores: cores, err: map[string]error{"false": errors.New("failed")}[j.command]}
		}, func(result) { ended++ })
		if ended != len(jobs) {
			t.Errorf("%d of %d jobs ended", ended, len(jobs))
		}
		if took, predicted := time.Since(zero), predict(jobs, room)*time.Second; took != predicted && !strings.Contains(text, "false") {
			t.Errorf("they took %v, and not %v as predicted", took, predicted)
		}
	})
	slices.Sort(began)
	return strings.Join(began, " ")
}

func TestSchedule(t *testing.T) {
	seconds := map[string]time.Duration{"a": 1, "b": 2, "c": 4, "d": 5}
	for _, c := range []struct{ name, plan, want string }{
		{"the longest start first", "a 2 true\nb 2 true\nc 2 true", "a@2 b@0 c@0"},
		{"no narrow job passes a wide one", "a 1 true\nb 4 true\nc 1 true", "a@6 b@4 c@0"},
		{"a job that is too wide gets all cores", "a 1 true\nb 9 true", "a@2 b@0"},
		{"what a long job waits for is urgent", "a 4 true\nb 4 true\nc 4 after=a true", "a@0 b@5 c@1"},
		{"writers take turns, and begin early", "b 2 +disk true\nc 2 +disk true\nd 2 true\na 2 true", "a@5 b@4 c@0 d@0"},
		{"without an idle class, its jobs hold cores", "a 4 +idle true\nb 4 true", "a@2 b@0"},
		{"a failure is not retried, and stops only what comes after it", "a 4 false\nb 4 after=a true\nc 4 after=b true\nd 4 true", "a@0 d@1"},
	} {
		if got := starts(t, c.plan, capacity{diskTurns: 1}, seconds); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestScheduleWithAnIdleClassAndTwoTurnsAtTheDisk(t *testing.T) {
	seconds := map[string]time.Duration{"a": 1, "b": 2, "c": 4, "d": 5}
	for _, c := range []struct{ name, plan, want string }{
		{"idle jobs hold no cores", "c 3 +idle true\nd 3 true", "c@0 d@0"},
		{"only so many of them run at once", "a 1 +idle true\nb 2 +idle true\nc 2 +idle true\nd 3 true", "a@4 b@4 c@0 d@0"},
		{"a spare core is theirs until they have ended", "a 1 true\nb 1 +idle true\nd 3 true", "a@2 b@0 d@0"},
		{"a job that wants all cores leaves them that one", "b 1 +idle true\nd 4 true", "b@0 d@0"},
		{"a wait for cores does not hold them up", "a 1 +idle true\nc 3 true\nd 3 true", "a@0 c@5 d@0"},
		{"one that is too wide runs alone", "a 1 +idle true\nb 9 +idle true", "a@2 b@0"},
		{"two writers run at once", "a 1 +disk true\nb 1 +disk true\nc 1 +disk true", "a@2 b@0 c@0"},
	} {
		if got := starts(t, c.plan, capacity{diskTurns: 2, idle: 3, spare: 1}, seconds); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestAnIdleJobRunsInThatClass(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	m, err := newMachine(io.Discard)
	if err != nil || !m.idleClass {
		t.Skip("this machine has no idle class", err)
	}
	r := m.run(t.Context(), plan(t, "a 3 +idle chrt -p $$; echo $GOMAXPROCS", nil)[0], nil)
	if r.err != nil || !regexp.MustCompile(`(?s)SCHED_IDLE.*\n3\n$`).Match(r.output) {
		t.Errorf("%v: %s", r.err, r.output)
	}
}

func TestRepeatedJobsListTheirGreatestUseOfALimit(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	m, err := newMachine(io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r := report{out: &out}
	jobs := repeated(plan(t, `build 1 true
close 1 after=build printf 'a.go:1 %d000000000 5000000000\n' 4 5 4 >>$DROVER_TIME_LIMITS
slow 1 printf 'ok  \tx/%s\t%d.1s\n' quick 41 long 48 # -timeout 1m`, nil), regexp.MustCompile("close"), 3)
	schedule(jobs, capacityOf(m.cores, false), func(j *job, cores []int) result { return m.run(t.Context(), j, cores) }, r.add)
	r.finish(len(m.cores))
	for _, want := range []string{"used: 2\n100%  5s of 5s  close, a.go:1\n 80%  48.1s of 1m0s  slow, -timeout of long\n", "\n5 passed, 0 failed"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &out)
		}
	}
}

func TestAWrongPlanIsRefused(t *testing.T) {
	for _, text := range []string{"a true", "a 0 true", "a 1", "a 1 +fast true", "a 1 after=a true", "a 1 true\na 1 true"} {
		if _, err := parsePlan(strings.NewReader(text), nil); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestAPatternAlsoSelectsWhatItsJobsComeAfter(t *testing.T) {
	all := plan(t, "a 1 true\nb 1 true\nc 1 after=a true\nd 1 after=c true", nil)
	if got := selectJobs(all, regexp.MustCompile("d")); !slices.Equal(got, []*job{all[0], all[2], all[3]}) {
		t.Errorf("got %v", got)
	}
}

func TestTheReportHasEachFailure(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	found, err := newMachine(io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	bare := found
	bare.pins, bare.isolate = false, false
	for _, m := range []machine{found, bare} {
		var out strings.Builder
		r := report{out: &out}
		jobs := plan(t, `good 1 touch $TMPDIR/good; echo quiet
bad 1 touch $TMPDIR/bad; echo loud | tr a-z A-Z; false | true
next 1 after=bad true
renamed 1 echo 'ok  	pkg	0.1s [no tests to run]'
skips 1 printf -- '--- SKIP: TestIt (0.00s)\nPASS\n'`, nil)
		schedule(jobs, capacityOf(m.cores, false), func(j *job, cores []int) result { return m.run(t.Context(), j, cores) }, r.add)
		failures, text := r.finish(len(m.cores)), out.String()
		if failures != 3 || !strings.Contains(text, "LOUD") || strings.Contains(text, "quiet") || !strings.HasSuffix(text, "\n1 passed, 3 failed, 1 skipped\n") {
			t.Errorf("%d failures:\n%s", failures, text)
		}
		left, _ := filepath.Glob(m.dir + "/*/*")
		if len(left) != 1 || filepath.Base(left[0]) != "bad" {
			t.Fatalf("the jobs left %v", left)
		}
		os.Remove(left[0])
	}
}
