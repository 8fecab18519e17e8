// Gate runs jobs side by side, each on cores of its own, in its own network and temporary directory.
// It reads them from standard input, as .ci/run and .ci/slow write them: see parsePlan.
// It retries nothing, and exits with 0 only if none failed.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

var (
	timesFile = flag.String("times", "", "the `file` that says how long each job took")
	record    = flag.Bool("record", false, "write the times of the jobs that pass to that file")
	list      = flag.Bool("list", false, "print the jobs, and run nothing")
	listCores = flag.Int("cores", 0, "with -list: predict the time on this `many` cores")
	repeat    = flag.Int("repeat", 1, "run each job that matches this many `times`, side by side. All must pass")
	verbose   = flag.Bool("v", false, "print the output of the jobs that pass, too")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: gate [flags] [PATTERN] < PLAN\nPATTERN selects jobs by name. Those that they come after run too.")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, strings.Join(flag.Args(), "|")); err != nil {
		fmt.Fprintln(os.Stderr, "gate:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, pattern string) error {
	match, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	recorded, err := readTimes(*timesFile)
	if err != nil {
		return err
	}
	all, err := parsePlan(os.Stdin, recorded)
	if err != nil {
		return err
	}
	jobs := selectJobs(all, match)
	if len(jobs) == 0 {
		return fmt.Errorf("no job matches %q; -list names them", pattern)
	}
	if *repeat < 1 {
		return errors.New("-repeat must be at least 1")
	}
	jobs = repeated(jobs, match, *repeat)

	m, err := newMachine(os.Stdout)
	if err != nil {
		return err
	}
	defer os.Remove(m.dir) // It stays if it holds what a failed job left.
	room := capacityOf(m.cores, m.idleClass)
	if *list {
		if *listCores > 0 {
			room = capacityOf(make([]int, *listCores), true)
		}
		printPlan(os.Stdout, jobs, room)
		return nil
	}
	r := report{out: os.Stdout, began: time.Now(), verbose: *verbose, knownBugs: filepath.Join(m.dir, "known-bugs")}
	defer os.Remove(r.knownBugs)
	m.env = append(m.env, "DROVER_KNOWN_BUGS="+r.knownBugs)
	go m.syncs.run(ctx, m.dir)
	fmt.Printf("%d jobs on %d cores. Each line has a job's time, the cores that it kept busy, what it wrote, and the disk's slowest sync meanwhile.\n", len(jobs), len(m.cores))
	schedule(jobs, room, func(j *job, cores []int) result { return m.run(ctx, j, cores) }, r.add)
	if *record {
		err = writeTimes(*timesFile, all, r.results)
	}
	if failures := r.finish(len(m.cores)); failures > 0 {
		return errors.Join(err, fmt.Errorf("%d of %d jobs did not pass", failures, len(jobs)))
	}
	return err
}
