package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// backupDir is the archive.Files of a directory.
type backupDir string

func (d backupDir) Read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

func (d backupDir) Write(_ context.Context, name string, content []byte) error {
	return os.WriteFile(filepath.Join(string(d), name), content, 0o600)
}

// Backups exist that list a split which is longer than any key, or a part whose spans take megabytes of JSON.
func TestABackupWithBoundsThatAreNoLongerWrittenRestores(t *testing.T) {
	needsCores(t, 2)
	t.Parallel()
	for name, edit := range map[string]func(*archive.Manifest){
		"a long split": func(m *archive.Manifest) {
			m.Splits = []api.Key{"a", api.Key(strings.Repeat("z", wire.MaxBoundBytes))}
		},
		"long spans": func(m *archive.Manifest) {
			spans := []archive.Span{{}}
			for i := range 255 {
				bound := api.Key(fmt.Sprintf("%03d%s", i, strings.Repeat("\xff", 4000)))
				spans[i].End = bound
				spans = append(spans, archive.Span{Start: bound})
			}
			m.Parts[0].Spans = spans
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := start(t, localcluster.Options{Nodes: 1})
			source.run("put", "k", "v")
			dir := t.TempDir()
			source.run("backup", "--to", "file://"+dir)
			source.Kill()
			m, err := archive.Load(t.Context(), backupDir(dir))
			check(t, err)
			edit(m)
			check(t, m.Save(t.Context(), backupDir(dir)))

			c := source.another(localcluster.Options{Nodes: 1, Flags: []string{"--memory", "128MiB"}})
			c.run("restore", "--from", "file://"+dir)
			c.contents().mustEqual(t, dataset{"k": "v"})
		})
	}
}
