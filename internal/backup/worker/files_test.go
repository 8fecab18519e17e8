package worker

import (
	"os"
	"testing"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestAManifestIsWrittenOnlyWhereItsBackupWasBegunAndOnlyOnce(t *testing.T) {
	w, dir, id := New(Config{}), t.TempDir(), archive.NewID()
	defer w.Close()
	manifest := FileRequest{URL: "file://" + dir, Name: archive.ManifestName, Content: []byte("first"), Backup: id}
	_, err := w.writeFile(t.Context(), manifest)
	if files, _ := os.ReadDir(dir); api.CodeOf(err) != api.Refused || len(files) > 0 {
		t.Fatalf("in another directory: %v, and it holds %v", err, files)
	}
	for _, req := range []FileRequest{{URL: manifest.URL, Name: archive.UnfinishedName, Content: []byte(id)}, manifest, manifest} {
		if _, err := w.writeFile(t.Context(), req); err != nil {
			t.Fatalf("%s: %v", req.Name, err)
		}
	}
	manifest.Content = []byte("second")
	if _, err := w.writeFile(t.Context(), manifest); api.CodeOf(err) != api.Refused {
		t.Errorf("over another manifest: %v", err)
	}
}
