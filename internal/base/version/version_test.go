package version

import "testing"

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
