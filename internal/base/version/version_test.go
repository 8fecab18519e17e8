package version

import (
	"strings"
	"testing"
)

func TestVersionsOrderAsTheirNumbersDo(t *testing.T) {
	var last Version
	for _, text := range []string{"0.0.1", "0.1.0", "0.1.9", "0.1.10", "0.2.0", "0.10.0", "1.0.0", "1023.1023.1023"} {
		var v Version
		if err := v.UnmarshalText([]byte(text)); err != nil || v.String() != text || v <= last {
			t.Errorf("%s was read as %v, after %v: %v", text, v, last, err)
		}
		last = v
	}
	for _, text := range []string{"", "1", "0.1", "0.1.0.0", "v0.1.0", "0.1024.0", "0.-1.0"} {
		if err := new(Version).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestOnlyBuildsThatCanWorkTogetherMeet(t *testing.T) {
	for _, test := range []struct {
		cluster, binary Version
		revision        Revision
		advice          string // Empty if they meet.
	}{
		{Binary, Binary, Formats, ""},
		{V0_1, Binary, Formats, ""},
		{Previous, Previous, PreviousFormats, ""},
		{Binary, Binary + 1, Formats + 1, ""},
		{Binary, Binary, Formats - 1, "the later build"},
		{Binary, Binary, Formats + 1, "the later build"},
		{Previous, Previous, PreviousFormats - 1, "a development build"},
		{V0_1, Previous, PreviousFormats, "first run `drover upgrade finish`"},
		{V0_1, V0_1, 0, "first upgrade every node"},
	} {
		err := test.cluster.Meet(test.binary, test.revision)
		if (err == nil) != (test.advice == "") || err != nil && !strings.Contains(err.Error(), test.advice) {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
