package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// counts has a number for the name of each measure that could be counted.
type counts map[string]float64

func (c counts) String() string {
	var parts []string
	for _, name := range measures {
		if n, ok := c[name]; ok {
			parts = append(parts, fmt.Sprintf("%s %s", name, figure(n)))
		}
	}
	return strings.Join(parts, ", ")
}

// A reading is what all nodes together did for a while.
type reading struct {
	counts  counts
	profile string // A directory of counters, which addProfile reads.
	seconds float64
}

// A meter reads the counters of nodes that were built with cmd/drover/counters.go, and the kernel's.
type meter struct {
	cluster  *localcluster.Cluster
	dir      string // The nodes' $GOCOVERDIR.
	source   source
	readings int
}

func (m *meter) count(ctx context.Context, work func() error) (r reading, err error) {
	if _, err := m.collect(ctx); err != nil {
		return r, err
	}
	before, began := m.kernel(), time.Now()
	if err := work(); err != nil {
		return r, err
	}
	r.counts, r.seconds = m.kernel(), time.Since(began).Seconds()
	for name := range r.counts {
		r.counts[name] -= before[name]
	}
	r.counts[allocations], err = m.collect(ctx)
	if err != nil {
		return r, err
	}
	m.readings++
	r.profile = fmt.Sprint(m.dir, m.readings)
	return r, os.Rename(m.dir, r.profile)
}

// addProfile completes r's counts, and returns the statements of each file. It is slow, and so is left until a phase is over.
func (m *meter) addProfile(ctx context.Context, r reading) (files map[string]float64, err error) {
	defer os.RemoveAll(r.profile)
	profile, err := readProfile(ctx, r.profile)
	if err != nil {
		return nil, err
	}
	return m.source.count(profile, r.counts)
}

// collect has each node write its counters in place of the last, and start afresh. It returns their allocations.
func (m *meter) collect(ctx context.Context) (allocated float64, err error) {
	if err := errors.Join(os.RemoveAll(m.dir), os.Mkdir(m.dir, 0o755)); err != nil {
		return 0, err
	}
	for _, n := range m.cluster.Nodes() {
		pid := n.PID()
		if pid == 0 || syscall.Kill(pid, syscall.SIGUSR1) != nil {
			return 0, fmt.Errorf("%v has ended: %s", n, n.LastWords())
		}
		for {
			text, _ := os.ReadFile(filepath.Join(m.dir, fmt.Sprint("allocations.", pid))) // It is not there at first.
			if bytes.HasSuffix(text, []byte("\n")) {
				allocated += number(firstNumber, text)
				break
			}
			select {
			case <-ctx.Done():
				return 0, ctx.Err()
			case <-n.Exited():
				return 0, fmt.Errorf("%v has ended: %s", n, n.LastWords())
			case <-time.After(time.Millisecond):
			}
		}
	}
	return allocated, nil
}

var (
	firstNumber  = regexp.MustCompile(`(\d+)`)
	sentSegments = regexp.MustCompile(`(?m)^Tcp:(?: -?\d+){10} (\d+)`)
	threadSleeps = regexp.MustCompile(`(?m)^voluntary_ctxt_switches:\s+(\d+)`)
)

// kernel returns the totals so far. Packets include the clients'.
func (m *meter) kernel() counts {
	c := counts{}
	if text, err := os.ReadFile("/proc/net/snmp"); err == nil && *alone {
		c[packets] = number(sentSegments, text)
	}
	for _, n := range m.cluster.Nodes() {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.PID())) // The pattern is sound.
		for _, path := range threads {
			status, _ := os.ReadFile(path) // A thread may have ended.
			c[sleeps] += number(threadSleeps, status)
		}
	}
	return c
}

// number returns what the pattern's group matches, or zero.
func number(pattern *regexp.Regexp, text []byte) (n float64) {
	if match := pattern.FindSubmatch(text); match != nil {
		n, _ = strconv.ParseFloat(string(match[1]), 64) // It is all digits.
	}
	return n
}
