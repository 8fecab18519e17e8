package wire

import (
	"reflect"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/codec"
)

// Requests share a frame, so one from a later version must not spoil those that follow it.
func TestARequestOfALaterVersionIsSkipped(t *testing.T) {
	section := func(body ...byte) []byte {
		b, start := codec.BeginSection(nil)
		return codec.EndSection(append(b, body...), start)
	}
	known := codec.NewReader(requests[0].Append(nil)).Section()
	for name, newer := range map[string][]byte{
		"op":    section(0x7f, 0xff, 0xff),
		"field": section(append(known, 0xff)...),
	} {
		r := codec.NewReader(requests[2].Append(newer))
		if q := ReadRequest(r); !q.Newer || q.Validate() == nil {
			t.Errorf("an unknown %s was read as %+v", name, q)
		}
		if q := ReadRequest(r); r.Close() != nil || !reflect.DeepEqual(q, requests[2]) {
			t.Errorf("after an unknown %s came %+v: %v", name, q, r.Err())
		}
		forward := append((&Forward{Token: 1}).appendHeader([]byte{byte(KindForward)}), newer...)
		if m, err := decode(forward, ReadMessage); err != nil || !m.Forward.Request.Newer {
			t.Errorf("forwarding an unknown %s: %v", name, err)
		}
	}
}

func TestACodeOfALaterVersionClaimsNothing(t *testing.T) {
	p, err := decode((&Response{Code: codeLimit, Value: []byte("v")}).Append(nil), ReadResponse)
	if err != nil || p.Code != Unknown || p.Value != nil || !strings.Contains(p.Detail, "does not know") {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestALaterVersionMayAddToAHandshake(t *testing.T) {
	if h, err := decode(append(hellos[0].Append(nil), "more"...), ReadHello); err != nil || h != hellos[0] {
		t.Errorf("got %+v, %v", h, err)
	}
	if w, err := decode(append(welcomes[0].Append(nil), "more"...), ReadWelcome); err != nil || w != welcomes[0] {
		t.Errorf("got %+v, %v", w, err)
	}
}
