package script

import (
	"errors"
	"math"
	"unsafe"

	"github.com/tinylib/msgp/msgp"
	lua "github.com/yuin/gopher-lua"
)

// This is cmsgpack. As in Redis it knows neither binary strings nor extensions.

// maxPackedDepth is that of the tables which are packed. A deeper one becomes nil.
const maxPackedDepth = 16

func (m *machine) openMessagePack() {
	m.module("cmsgpack", map[string]lua.LGFunction{
		"pack":         m.pack,
		"unpack":       func(l *lua.LState) int { return m.unpackFrom(textAt(l, 1), 0, 0) },
		"unpack_one":   func(l *lua.LState) int { return m.unpackFrom(textAt(l, 1), 1, intAt(l, 2, 0)) },
		"unpack_limit": func(l *lua.LState) int { return m.unpackFrom(textAt(l, 1), neededInt(l, 2), intAt(l, 3, 0)) },
	})
}

func (m *machine) pack(l *lua.LState) int {
	if l.GetTop() == 0 {
		l.ArgError(0, "MessagePack pack needs input.")
	}
	p := packer{text: text{m: m}}
	for i := 1; i <= l.GetTop(); i++ {
		p.pack(l.Get(i), 0)
	}
	return push(l, p.value())
}

type packer struct {
	text
	scratch []byte
}

// put takes what has been appended to scratch.
func (p *packer) put(b []byte) {
	p.add(string(b))
	p.scratch = b[:0]
}

func (p *packer) pack(value lua.LValue, depth int) {
	switch v := value.(type) {
	case lua.LString:
		p.m.spend(2 * len(v))
		p.put(msgp.AppendString(p.scratch, string(v)))
	case lua.LNumber:
		p.put(appendPackedNumber(p.scratch, float64(v)))
	case lua.LBool:
		p.put(msgp.AppendBool(p.scratch, bool(v)))
	default:
		if t, isTable := value.(*lua.LTable); isTable && depth < maxPackedDepth {
			p.packTable(t, depth+1)
		} else {
			p.put(msgp.AppendNil(p.scratch))
		}
	}
}

func appendPackedNumber(b []byte, n float64) []byte {
	switch whole := n == math.Floor(n) && -1<<63 <= n && n < 1<<63; {
	case whole && n >= 0:
		return msgp.AppendUint64(b, uint64(n))
	case whole:
		return msgp.AppendInt64(b, int64(n))
	case float64(float32(n)) == n:
		return msgp.AppendFloat32(b, float32(n))
	}
	return msgp.AppendFloat64(b, n)
}

func (p *packer) packTable(t *lua.LTable, depth int) {
	keys, indexes, last := p.m.countKeys(t)
	if indexes == keys && last == keys {
		p.put(msgp.AppendArrayHeader(p.scratch, uint32(keys)))
		for i := range keys {
			p.pack(itemOf(t, i+1), depth)
		}
		return
	}
	p.put(msgp.AppendMapHeader(p.scratch, uint32(keys)))
	for key, value := p.m.behind(t, lua.LNil); key != lua.LNil; key, value = p.m.behind(t, key) {
		p.pack(key, depth)
		p.pack(value, depth)
	}
}

// unpackFrom returns the next offset, or -1 at the end, and up to limit values. If both numbers are zero it returns just all values.
func (m *machine) unpackFrom(packed string, limit, offset int) int {
	l := m.l
	if limit < 0 || offset < 0 || offset > len(packed) {
		l.RaiseError("Invalid request to unpack with offset of %d and limit of %d.", offset, limit)
	}
	all := limit == 0 && offset == 0
	u := unpacker{m, unsafe.Slice(unsafe.StringData(packed), len(packed))[offset:]} // It is only read, and a copy for each unpack_one would add up.
	l.SetTop(0)
	for len(u.rest) > 0 && (all || l.GetTop() < limit) {
		l.Push(u.value(0))
	}
	if !all && len(u.rest) == 0 {
		l.Insert(lua.LNumber(-1), 1)
	} else if !all {
		l.Insert(lua.LNumber(len(packed)-len(u.rest)), 1)
	}
	return l.GetTop()
}

type unpacker struct {
	m    *machine
	rest []byte
}

func readPacked[T any](u *unpacker, read func([]byte) (T, []byte, error)) T {
	value, rest, err := read(u.rest)
	if errors.Is(err, msgp.ErrShortBytes) {
		u.m.l.RaiseError("Missing bytes in input.")
	} else if err != nil {
		u.m.l.RaiseError("Bad data format in input.")
	}
	u.rest = rest
	return value
}

func (u *unpacker) value(depth int) lua.LValue {
	u.m.work(1)
	if depth > maxDepth {
		u.m.stop(errDeepData)
	}
	switch msgp.NextType(u.rest) {
	case msgp.NilType:
		u.rest = u.rest[1:]
		return lua.LNil
	case msgp.BoolType:
		return lua.LBool(readPacked(u, msgp.ReadBoolBytes))
	case msgp.IntType:
		return lua.LNumber(readPacked(u, msgp.ReadInt64Bytes))
	case msgp.UintType:
		return lua.LNumber(int64(readPacked(u, msgp.ReadUint64Bytes))) // It wraps in Redis too.
	case msgp.Float32Type, msgp.Float64Type:
		return lua.LNumber(readPacked(u, msgp.ReadFloat64Bytes))
	case msgp.ArrayType:
		return u.table(readPacked(u, msgp.ReadArrayHeaderBytes), false, depth+1)
	case msgp.MapType:
		return u.table(readPacked(u, msgp.ReadMapHeaderBytes), true, depth+1)
	}
	text := readPacked(u, msgp.ReadStringZC) // Or it fails.
	u.m.spend(len(text) + valueBytes)
	return lua.LString(text)
}

func (u *unpacker) table(n uint32, isMap bool, depth int) lua.LValue {
	u.m.spend(fieldBytes)
	t := u.m.l.CreateTable(0, 0)
	for i := range n {
		var key lua.LValue = lua.LNumber(i + 1)
		if isMap {
			key = u.value(depth)
		}
		u.m.rawSet(t, key, u.value(depth))
	}
	return t
}
