package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// readProfile returns the counters in dir, in the format of `go test -coverprofile`.
func readProfile(ctx context.Context, dir string) (string, error) {
	path := filepath.Join(dir, "profile")
	if out, err := exec.CommandContext(ctx, "go", "tool", "covdata", "textfmt", "-i", dir, "-o", path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("covdata: %w\n%s", err, out)
	}
	text, err := os.ReadFile(path)
	return string(text), err
}

var (
	lockCall   = regexp.MustCompile(`\.R?Lock\(\)`)
	socketCall = regexp.MustCompile(`\b(syscall|unix)\.(Raw|Sys|Send|Recv|Read|Write|Ioctl|Getsockopt|Setsockopt)\w*\(`)
)

// A source keeps the lines of this module's files, by their paths from the current directory.
type source map[string][]string

// count adds a profile's statements, locks and socket calls to c, and returns the statements of each file.
func (s source) count(profile string, c counts) (files map[string]float64, err error) {
	files = map[string]float64{}
	c[statements], c[locks], c[socketCalls] = 0, 0, 0
	for line := range strings.Lines(profile) {
		path, block, _ := strings.Cut(line, ":")
		path, ours := strings.CutPrefix(path, module)
		// How the clock is read depends on how long a system call takes.
		if path == "mode" || strings.HasSuffix(line, " 0\n") || strings.HasPrefix(path, "internal/base/clock/") {
			continue
		}
		var from, to position
		var size, runs float64
		if _, err := fmt.Sscanf(block, "%d.%d,%d.%d %f %f", &from.line, &from.column, &to.line, &to.column, &size, &runs); err != nil {
			return nil, fmt.Errorf("%q: %w", line, err)
		}
		c[statements] += size * runs
		files[path] += size * runs
		if !ours {
			continue
		}
		text, err := s.between(path, from, to)
		if err != nil {
			return nil, err
		}
		c[locks] += runs * float64(len(lockCall.FindAllString(text, -1)))
		if strings.HasPrefix(path, "internal/net/rawio/") {
			c[socketCalls] += runs * float64(len(socketCall.FindAllString(text, -1)))
		}
	}
	return files, nil
}

type position struct{ line, column int } // Both from 1.

func (s source) between(path string, from, to position) (string, error) {
	if s[path] == nil {
		text, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		s[path] = strings.Split(string(text), "\n")
	}
	lines := s[path]
	if to.line > len(lines) || to.column-1 > len(lines[to.line-1]) || from.column-1 > len(lines[from.line-1]) {
		return "", fmt.Errorf("%s has changed since the build", path)
	}
	text := strings.Join(lines[from.line-1:to.line], "\n")
	return text[from.column-1 : len(text)-len(lines[to.line-1])+to.column-1], nil
}

func printBusiest(files map[string]float64, requests float64) {
	paths := slices.SortedFunc(maps.Keys(files), func(a, b string) int { return cmp.Compare(files[b], files[a]) })
	for _, path := range paths[:min(12, len(paths))] {
		fmt.Printf("%12s  %s\n", figure(files[path]/requests), path)
	}
}
