package cgroup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheLeastLimitOfAnyLevelCounts(t *testing.T) {
	const v2, v1 = "36 27 0:32 / ROOT/fs rw - cgroup2 cgroup2 rw\n",
		"37 36 0:33 /pod ROOT/cpu rw - cgroup cgroup rw,cpu,cpuacct\n38 36 0:34 /pod ROOT/memory rw - cgroup cgroup rw,memory\n"
	for name, c := range map[string]struct {
		mounts, groups string
		files          map[string]string
		cores          float64
		memory         int64
	}{
		"none":        {v2, "0::/a", map[string]string{"fs/a/cpu.max": "max 100000", "fs/a/memory.max": "max"}, 0, 0},
		"a container": {v2, "0::/", map[string]string{"fs/cpu.max": "50000 100000", "fs/memory.max": "900"}, 0.5, 900},
		"a slice": {v2, "0::/slice/unit", map[string]string{
			"fs/slice/cpu.max": "300000 100000", "fs/slice/unit/cpu.max": "800000 100000", "fs/other/cpu.max": "1000 100000",
			"fs/slice/memory.max": "900", "fs/slice/unit/memory.max": "max", "fs/slice/unit/memory.high": "700",
		}, 3, 700},
		"version 1": {v1, "2:cpu,cpuacct:/pod/c\n1:memory:/pod/c", map[string]string{
			"cpu/cpu.cfs_quota_us": "150000", "cpu/cpu.cfs_period_us": "100000", "cpu/c/cpu.cfs_quota_us": "-1", "cpu/c/cpu.cfs_period_us": "100000",
			"memory/memory.limit_in_bytes": "900", "memory/c/memory.limit_in_bytes": "9223372036854771712",
		}, 1.5, 900},
		"escaped names": {`36 27 0:32 /machine-db\134x2d1.scope ROOT/my\040fs rw - cgroup2 cgroup2 rw`, `0::/machine-db\x2d1.scope/a`,
			map[string]string{"my fs/cpu.max": "200000 100000", "my fs/a/memory.max": "900"}, 2, 900},
		"outside the mount": {v1, "1:memory:/other", map[string]string{"memory/memory.limit_in_bytes": "900"}, 0, 0},
	} {
		root := t.TempDir()
		c.files["1/mountinfo"], c.files["1/cgroup"] = strings.ReplaceAll(c.mounts, "ROOT", root), c.groups
		for path, text := range c.files {
			path = filepath.Join(root, path)
			if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(path, []byte(strings.TrimSpace(text)+"\n"), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if err := os.Symlink("1", filepath.Join(root, "self")); err != nil {
			t.Fatal(err)
		}
		if gotCores, gotMemory := cores(root), memory(root); gotCores != c.cores || gotMemory != c.memory {
			t.Errorf("%s: %v cores and %d bytes", name, gotCores, gotMemory)
		}
	}
}
