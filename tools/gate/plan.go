package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// unrecorded is expected of a job that has no recorded time. It is long for a test, so a new one starts early.
const unrecorded = 90 * time.Second

type job struct {
	name     string
	cores    int
	command  string // For bash.
	expected time.Duration

	after   []*job // These must have passed. They come earlier in the plan, so there is no cycle.
	disk    bool   // It writes in bulk. All jobs share the disk, so such jobs take turns.
	idle    bool   // It holds nothing to a real clock, and so can make do with what other jobs leave of their cores.
	network bool   // It stays in the machine's network.
	show    bool   // Its output is printed even if it passes.
}

// parsePlan reads a job from each line:
//
//	NAME CORES [after=NAME]... [+disk] [+idle] [+network] [+show] COMMAND
func parsePlan(plan io.Reader, recorded map[string]time.Duration) (jobs []*job, err error) {
	byName := map[string]*job{}
	lines := bufio.NewScanner(plan)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		j, err := parseJob(lines.Text(), byName)
		if err != nil {
			return nil, fmt.Errorf("%w: %.200s", err, lines.Text())
		}
		j.expected = cmp.Or(recorded[j.name], unrecorded)
		byName[j.name], jobs = j, append(jobs, j)
	}
	return jobs, lines.Err()
}

var jobLine = regexp.MustCompile(`^(\S+) ([1-9]\d{0,3}) ((?:(?:after=|\+)\S+ )*)(\S.*)$`)

func parseJob(line string, earlier map[string]*job) (*job, error) {
	parts := jobLine.FindStringSubmatch(line)
	if parts == nil {
		return nil, fmt.Errorf("want NAME CORES [OPTION]... COMMAND")
	} else if earlier[parts[1]] != nil {
		return nil, fmt.Errorf("two jobs are named %s", parts[1])
	}
	j := &job{name: parts[1], command: parts[4]}
	j.cores, _ = strconv.Atoi(parts[2]) // The pattern has checked it.
	for option := range strings.FieldsSeq(parts[3]) {
		switch name, isAfter := strings.CutPrefix(option, "after="); {
		case isAfter && earlier[name] != nil:
			j.after = append(j.after, earlier[name])
		case option == "+disk":
			j.disk = true
		case option == "+idle":
			j.idle = true
		case option == "+network":
			j.network = true
		case option == "+show":
			j.show = true
		default:
			return nil, fmt.Errorf("%s names no option, and no earlier job", option)
		}
	}
	return j, nil
}

// selectJobs returns the jobs that match and all that they come after, in the plan's order.
func selectJobs(all []*job, match *regexp.Regexp) []*job {
	wanted := map[*job]bool{}
	for _, j := range slices.Backward(all) {
		if wanted[j] || match.MatchString(j.name) {
			wanted[j] = true
			for _, earlier := range j.after {
				wanted[earlier] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(j *job) bool { return !wanted[j] })
}

// repeated has each job that matches n times. Those that only come before one run once.
func repeated(jobs []*job, match *regexp.Regexp, n int) []*job {
	all := slices.Clone(jobs)
	for range n - 1 {
		for _, j := range jobs {
			if match.MatchString(j.name) {
				again := *j
				all = append(all, &again)
			}
		}
	}
	return all
}

func printPlan(out io.Writer, jobs []*job, c capacity) {
	var work time.Duration
	for _, j := range jobs {
		class := "idle"
		if !c.inIdleClass(j) {
			class = "own"
			work += j.expected * time.Duration(j.cores)
		}
		fmt.Fprintf(out, "%5s on %2d %4s cores  %s\n", minutes(j.expected), j.cores, class, j.name)
	}
	fmt.Fprintf(out, "%d jobs, which hold cores for %.0f core-minutes. By their recorded times, they take %s on %d cores\n",
		len(jobs), work.Minutes(), minutes(predict(jobs, c)), len(c.cores))
}

// readTimes reads lines of a job's name and its seconds.
func readTimes(path string) (map[string]time.Duration, error) {
	text, err := os.ReadFile(path)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	times := map[string]time.Duration{}
	for line := range strings.Lines(string(text)) {
		var name string
		var seconds time.Duration
		if _, err := fmt.Sscan(line, &name, &seconds); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		times[name] = seconds * time.Second
	}
	return times, nil
}

// writeTimes writes a line for each job of the plan: its new time if it has passed, or else its old one.
func writeTimes(path string, all []*job, results []result) error {
	var lines []string
	for _, j := range all {
		took := j.expected
		if i := slices.IndexFunc(results, func(r result) bool { return r.job == j }); i >= 0 && results[i].err == nil {
			took = results[i].took
		}
		lines = append(lines, fmt.Sprintf("%s %.0f\n", j.name, max(1, took.Seconds())))
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644)
}
