package engine

import (
	"fmt"
	"testing"
)

func TestTheFormatOnDiskIsPinned(t *testing.T) {
	home := Home{Space: 3, Range: 7}
	var page []byte
	for _, kind := range []OpKind{PutRecord, DeleteRecord, Drop} {
		page = appendChange(page, &Op{Kind: kind, Home: home, Key: []byte("n"), Value: []byte("v")})
	}
	got := fmt.Sprintf("%x", [][]byte{markerKey, pageKey(5), appendDataKey(nil, 3, "k"), appendRecordKey(nil, home, []byte("n")), page})
	if got != "[000000000062617463686573 00000000006a6f75726e616c00000005 00000003016b 000000030200000000000000076e 020307016e0176030307016e0176040307016e0176]" {
		t.Errorf("the format has changed, and directories in the old one must stay readable (see package version): %s", got)
	}
}
