package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// A Key is any bytes. In JSON it is an ordinary string, in which a byte that is
// not UTF-8 appears as a lone surrogate from \udc80 to \udcff, as in Python's
// surrogateescape. Go's own encoding would replace it, and merge distinct keys.
type Key string

const escapedByte = 0xdc00

// MarshalJSON implements json.Marshaler.
func (k Key) MarshalJSON() ([]byte, error) {
	b := append(make([]byte, 0, len(k)+2), '"')
	for rest := string(k); rest != ""; {
		r, size := utf8.DecodeRuneInString(rest)
		switch {
		case r == utf8.RuneError && size == 1:
			b = fmt.Appendf(b, `\u%04x`, escapedByte+int(rest[0]))
		case r < ' ':
			b = fmt.Appendf(b, `\u%04x`, r)
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		default:
			b = append(b, rest[:size]...)
		}
		rest = rest[size:]
	}
	return append(b, '"'), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (k *Key) UnmarshalJSON(b []byte) error {
	if len(b) < 2 || b[0] != '"' || b[len(b)-1] != '"' {
		return errors.New("a key must be a string")
	}
	var key []byte
	for rest := b[1 : len(b)-1]; ; {
		i := bytes.IndexByte(rest, '\\')
		if i < 0 {
			*k = Key(append(key, rest...))
			return nil
		}
		text, size, err := unescape(rest[i:])
		if err != nil {
			return err
		}
		key, rest = append(append(key, rest[:i]...), text...), rest[i+size:]
	}
}

// unescape decodes the escape that b starts with, and says how long it was.
func unescape(b []byte) (text string, size int, err error) {
	size = min(2, len(b))
	if unit, ok := codeUnit(b); ok {
		size = 6
		if unit >= escapedByte+0x80 && unit <= escapedByte+0xff {
			return string([]byte{byte(unit)}), size, nil
		}
		if low, ok := codeUnit(b[size:]); ok && utf16.DecodeRune(unit, low) != utf8.RuneError {
			size = 12
		}
	}
	err = json.Unmarshal([]byte(`"`+string(b[:size])+`"`), &text)
	return text, size, err
}

func codeUnit(b []byte) (rune, bool) {
	if len(b) < 6 || b[0] != '\\' || b[1] != 'u' {
		return 0, false
	}
	unit, err := strconv.ParseUint(string(b[2:6]), 16, 16)
	return rune(unit), err == nil
}
