package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestVariablesAsPeopleSetThem(t *testing.T) {
	for _, c := range []struct{ flag, value, want string }{
		{"resp", "", `""`},
		{"listen", "", `"127.0.0.1:7400"`},
		{"join", "a:1, b:1 ,", `"[a:1,b:1]"`},
		{"join", " , ", "only empty entries"},
		{"memory", "1,5GiB", "has a comma"},
		{"dir", "/data\r", "carriage return"},
		{"dir", `"/data"`, "is in quotes"},
		{"dir", "/my data#2", `"/my data#2" <nil>`},
		{"zone", "a # rack 1", "ends with a comment"},
		{"zone", "a ", "with a blank"},
		{"memory", "1GiB ", "<nil>"},
	} {
		t.Run(c.flag, func(t *testing.T) {
			t.Setenv("DROVER_"+strings.ToUpper(c.flag), c.value)
			cmd := NodeCommand(nil)
			err := settleFlags(cmd, nil)
			if got := fmt.Sprintf("%q %v", cmd.Flag(c.flag).Value, err); !strings.Contains(got, c.want) {
				t.Errorf("%q gives %s, want %s", c.value, got, c.want)
			}
		})
	}
}

func TestFilesOfKeysAsPeopleSaveThem(t *testing.T) {
	plain := []api.Key{"a", "é"}
	for text, want := range map[string][]api.Key{
		"a\né\n": plain, "a\r\n\r\né": plain, "a\ré\r": plain, "\ufeffa\né\n": plain,
		"\xff\xfea\x00\r\x00\n\x00\xe9\x00": plain, // UTF-16, as from PowerShell.
		" \x80\x00 \n":                      {" \x80\x00 "},
	} {
		file := filepath.Join(t.TempDir(), "keys")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readKeys(file); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}
