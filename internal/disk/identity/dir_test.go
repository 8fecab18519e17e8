package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// booted returns a closed directory in which n3 has booted and written its log.
func booted(t *testing.T) string {
	d := must(Open(t.TempDir()))
	defer d.Close()
	err := errors.Join(
		os.WriteFile(filepath.Join(must(d.Part("log")), "segment"), []byte("promises"), 0o600),
		d.Update(func(id *Identity) { id.Cluster, id.Node, id.History = 9, 3, id.History.Begin(1) }),
	)
	if err != nil {
		t.Fatal(err)
	}
	return d.Path()
}

func TestADirectoryHasOneUser(t *testing.T) {
	d := must(Open(booted(t)))
	defer d.Close()
	if _, err := Open(d.Path()); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatal(err)
	}
	if aside := must(d.SetAside()); aside != "" || d.Identity().Node != 3 {
		t.Fatalf("a sound store became %+v, set aside in %q", d.Identity(), aside)
	}
}

func TestRetiringSurvivesACrashAndDeletesNothing(t *testing.T) {
	d := must(Open(booted(t)))
	if err := errors.Join(d.Retire("it is old", false), d.Close()); err != nil {
		t.Fatal(err)
	}
	d = must(Open(d.Path()))
	defer d.Close()
	if id := d.Identity(); id.Node != 0 || id.Retired != 3 || id.Cluster != 9 {
		t.Errorf("retired as %+v", id)
	}
	must(os.Stat(filepath.Join(must(d.SetAside()), "log", "segment")))
	if files := must(os.ReadDir(must(d.Part("log")))); len(files) > 0 {
		t.Errorf("the new store inherits %v", files)
	}
	if id := must(d.SetAsideStores())[0].Identity; id.Node != 3 || id.Cluster != 9 || len(id.History) != 1 || id.RetiredFor != "it is old" {
		t.Errorf("the files were set aside as %+v", id)
	}
}

func TestAMissingPartIsDamage(t *testing.T) {
	d := must(Open(booted(t)))
	defer d.Close()
	os.Remove(filepath.Join(must(d.Part("log")), "segment"))
	for _, part := range []string{"log", "data"} {
		if _, err := d.Part(part); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", part, err)
		}
	}
}

func TestARottenIdentityIsNotTakenForAnother(t *testing.T) {
	file := filepath.Join(booted(t), identityFile)
	os.WriteFile(file, bytes.Replace(must(os.ReadFile(file)), []byte(`"node":3`), []byte(`"node":2`), 1), 0o600)
	d := must(Open(filepath.Dir(file)))
	defer d.Close()
	if d.Identity().Node != 0 || must(d.SetAside()) == "" {
		t.Fatalf("it goes on as %+v", d.Identity())
	}
	if id := must(d.SetAsideStores())[0].Identity; id.Node != 3 {
		t.Errorf("the files were set aside as %+v", id)
	}
}

// Damage would make the node start afresh, and an upgrade could then empty a cluster.
func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	for _, format := range []int{formatVersion - 1, formatVersion + 1} {
		file := filepath.Join(booted(t), identityFile)
		e := envelope{Format: format, Body: []byte(`{"node":3}`)}
		e.Checksum = e.sum()
		text := must(json.Marshal(e))
		os.WriteFile(file, text, 0o600)
		_, err := Open(filepath.Dir(file))
		if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "run the version that wrote it") {
			t.Errorf("format %d: %v", format, err)
		}
		if after := must(os.ReadFile(file)); !bytes.Equal(after, text) {
			t.Errorf("format %d: the file became %s", format, after)
		}
	}
}

func TestAChangeThatBreaksAnInvariantIsNotWritten(t *testing.T) {
	d := must(Open(booted(t)))
	defer d.Close()
	if err := d.RecordVersion(version.Binary); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*Identity){
		"a history without a node":   func(id *Identity) { id.Node = 0 },
		"a version without its mark": func(id *Identity) { id.ClusterVersion++ },
		"a version that falls":       func(id *Identity) { id.ClusterVersion-- },
	} {
		if err := d.Update(change); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if id := must(Read(d.Path())); id.Node != 3 || id.ClusterVersion != version.Binary {
		t.Errorf("the file holds %+v", id)
	}
}
