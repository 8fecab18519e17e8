package engine_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// A node replaces a damaged store by itself, but any other error stops it, at
// every start, until an operator steps in.
func TestAnyHarmToAnyFileIsHarmlessOrDamage(t *testing.T) {
	sound, want := t.TempDir(), strings.Repeat(".", 1000)
	db, err := engine.Open(sound, engine.Options{})
	Must(t, err)
	Write(db, engine.Home{Space: 1}, "k="+want)
	Must(t, db.Close())
	files, err := os.ReadDir(sound)
	Must(t, err)
	harms := map[string]func([]byte) []byte{
		"emptied": func([]byte) []byte { return nil },
		"halved":  func(b []byte) []byte { return b[:len(b)/2] },
	}
	for i := range 8 {
		harms[fmt.Sprint("flipped", i)] = func(b []byte) []byte { b[(len(b)-1)*i/7] ^= 16; return b }
	}
	for _, file := range files {
		for name, harm := range harms {
			content, _ := os.ReadFile(filepath.Join(sound, file.Name()))
			if len(content) == 0 {
				continue
			}
			dir := t.TempDir()
			Must(t, os.CopyFS(dir, os.DirFS(sound)))
			Must(t, os.WriteFile(filepath.Join(dir, file.Name()), harm(content), 0o600))
			var got []byte
			db, err := engine.Open(dir, engine.Options{MustExist: true})
			if err == nil {
				got, _, err = db.Get(1, []byte("k"), nil)
				db.Close()
			}
			if !engine.IsDamaged(err) && (err != nil || string(got) != want) {
				t.Errorf("%s %s: got %d bytes and error %v", file.Name(), name, len(got), err)
			}
		}
	}
}
