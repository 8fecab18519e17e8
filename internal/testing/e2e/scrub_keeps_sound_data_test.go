package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// One bit flips under a running node that has the damaged structure in memory. Every key still
// reads afterwards. It must still read once the scrub has found the bit.
func TestTheScrubDoesNotCostOneNodeAllItsKeys(t *testing.T) {
	needsCores(t, 2)
	for name, harm := range map[string]func(*stocked){
		"manifest": func(s *stocked) {
			paths, _ := filepath.Glob(filepath.Join(s.Node(0).Dir, "store/data/MANIFEST-??????"))
			file, err := os.OpenFile(slices.Max(paths), os.O_RDWR, 0)
			check(s.t, err)
			defer file.Close()
			var b [1]byte
			_, err = file.ReadAt(b[:], 20)
			check(s.t, err)
			_, err = file.WriteAt([]byte{b[0] ^ 4}, 20)
			check(s.t, err)
		},
		// The journal's pages are in a table of their own, which has none of the clients' values.
		"journal": func(s *stocked) {
			paths, _ := filepath.Glob(filepath.Join(s.Node(0).Dir, "store/data/*.sst"))
			for _, path := range paths {
				if content, _ := os.ReadFile(path); len(content) >= 64 && !bytes.Contains(content, []byte("<value ")) {
					s.flip(s.Node(0), filepath.Base(path), content[:64])
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 1, smallValues)
			s.resume()
			s.reads()
			harm(s)
			s.reads()
			s.scrub()
			s.found(s.Node(0))

			db, lost := s.dial(s.Node(0)), 0
			soon, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			for r := range storedRanges {
				if got, _, err := db.Get(soon, storedKey(r, 0)); err != nil || !bytes.Equal(got, s.value(r, 0)) {
					lost++
				}
			}
			if lost > 1 { // A replica may go with a neighbour's bad block.
				out, err := s.Run(testContext(t), "recover")
				t.Errorf("%d of %d ranges cannot be read. `drover recover` says:\n%s%v", lost, storedRanges, out, err)
			}
		})
	}
}

func TestOneBitOfAStoppedNodesManifestOrJournalCostsNoKey(t *testing.T) {
	needsCores(t, 2)
	for name, harm := range map[string]func(*stocked){
		"manifest": func(s *stocked) { s.flip(s.Node(0), "MANIFEST-??????", []byte("again")) }, // The first key of the journal's table.
		"journal":  func(s *stocked) { s.flip(s.Node(0), "*.sst", []byte("journal")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 1, smallValues)
			harm(s)
			s.resume()
			s.scrub()
			s.found(s.Node(0))
			s.reads()
			s.sameNodes()
		})
	}
}
