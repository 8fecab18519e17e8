package release

import (
	"bytes"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// recoders each decode one kind of message, and encode it again.
var recoders = map[string]func(*codec.Reader) []byte{
	"request":     func(r *codec.Reader) []byte { return new(wire.ReadRequest(r)).Append(nil) },
	"response":    func(r *codec.Reader) []byte { return new(wire.ReadResponse(r)).Append(nil) },
	"message":     func(r *codec.Reader) []byte { return new(wire.ReadMessage(r)).Append(nil) },
	"offer":       func(r *codec.Reader) []byte { return wire.ReadOffer(r).Append(nil) },
	"locate":      func(r *codec.Reader) []byte { return wire.ReadLocate(r).Append(nil) },
	"located":     func(r *codec.Reader) []byte { return wire.ReadLocated(r).Append(nil) },
	"hello":       func(r *codec.Reader) []byte { return wire.ReadHello(r).Append(nil) },
	"welcome":     func(r *codec.Reader) []byte { return wire.ReadWelcome(r).Append(nil) },
	"transaction": func(r *codec.Reader) []byte { return new(wire.ReadTransaction(r)).Append(nil) },
	"report":      recode[report.Report],
	"reply":       recode[report.Reply],
	"ranges":      recode[report.Ranges],
}

func recode[T any, P interface {
	*T
	Read(*codec.Reader)
	Append([]byte) []byte
}](r *codec.Reader) []byte {
	message := P(new(T))
	message.Read(r)
	return message.Append(nil)
}

// Each file holds messages as a release encoded them, and must never change. A message that uses nothing
// new must keep its bytes, or this build could not work with that release's nodes or clients.
func TestMessagesOfEarlierReleasesKeepTheirBytes(t *testing.T) {
	mustKeepBytes(t, "testdata/messages-0.2.0.txt")
	mustKeepBytes(t, "testdata/messages-0.3.0.txt")
	mustKeepBytes(t, "testdata/messages-0.4.0.txt")
	mustKeepBytes(t, "testdata/messages-0.5.0.txt")
}

func mustKeepBytes(t *testing.T, file string) {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		kind, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		want, err := hex.DecodeString(digits)
		if err != nil {
			t.Fatal(err)
		}
		r := codec.NewReader(want)
		got := recoders[kind](r)
		if kind == "hello" || kind == "welcome" {
			got = got[:min(len(got), len(want))] // Every version skips what a later one has added to those.
		}
		if r.Close() != nil || !bytes.Equal(got, want) {
			t.Errorf("the %s %x became %x (%v): see \"Changing a format\" in CONTRIBUTING.md", kind, want, got, r.Err())
		}
	}
}
