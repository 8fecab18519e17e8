// Package cgroup reads the limits of this process's control groups as the kernel applies them: the least of its own group's
// and of all above that, in either version. Each is zero if there is none, as on any system but Linux.
package cgroup

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Cores returns the CPU time that the process may use in a second.
func Cores() float64 { return cores(procfs.DefaultMountPoint) }

// Memory returns the bytes beyond which the process is killed, or throttled until it has less.
func Memory() int64 { return memory(procfs.DefaultMountPoint) }

func cores(proc string) (least float64) {
	for _, dir := range directories(proc, "cpu") {
		if n := numbers(dir, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"); len(n) == 2 {
			least = lower(least, float64(n[0])/float64(n[1]))
		}
	}
	return least
}

func memory(proc string) (least int64) {
	const none = 1 << 62 // Version 1 writes a larger number for no limit.
	for _, dir := range directories(proc, "memory") {
		for _, n := range numbers(dir, "memory.max", "memory.high", "memory.limit_in_bytes") {
			if n < none {
				least = lower(least, n)
			}
		}
	}
	return least
}

func lower[T int64 | float64](least, n T) T {
	if least == 0 {
		return n
	}
	return min(least, n)
}

// numbers returns the positive ones in those of the files that exist.
func numbers(dir string, names ...string) (all []int64) {
	for _, name := range names {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		for word := range strings.FieldsSeq(string(text)) {
			if n, err := strconv.ParseInt(word, 10, 64); err == nil && n > 0 {
				all = append(all, n)
			}
		}
	}
	return all
}

// unescape undoes what the kernel does to the paths in mountinfo, which procfs leaves as they are.
var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

// directories returns those of the process's groups that may have a controller, and of all above them that are mounted.
func directories(proc, controller string) (dirs []string) {
	fs, err := procfs.NewFS(proc)
	if err != nil {
		return nil
	}
	self, err := fs.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	for _, g := range groups {
		for _, m := range mounts {
			_, has := m.SuperOptions[controller]
			holds := m.FSType == "cgroup2" && g.HierarchyID == 0 || m.FSType == "cgroup" && has && slices.Contains(g.Controllers, controller)
			below, err := filepath.Rel(unescape(m.Root), g.Path)
			if !holds || err != nil || !filepath.IsLocal(below) {
				continue
			}
			for ; below != "."; below = filepath.Dir(below) {
				dirs = append(dirs, filepath.Join(unescape(m.MountPoint), below))
			}
			dirs = append(dirs, unescape(m.MountPoint))
		}
	}
	return dirs
}
