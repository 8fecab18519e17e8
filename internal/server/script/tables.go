package script

import (
	"math"
	"sort"

	lua "github.com/yuin/gopher-lua"
)

// itemOf also finds an item beyond lua.MaxArrayIndex, which RawGetInt does not.
func itemOf(t *lua.LTable, i int) lua.LValue {
	if 0 < i && i < lua.MaxArrayIndex {
		return t.RawGetInt(i)
	}
	return t.RawGetH(lua.LNumber(i))
}

// lengthOf returns the index of an item that has none behind it. The library takes the highest in the array, which is
// Lua's choice for {1, nil, 3}. But in Lua t[100] = 1 does not make a list of a hundred.
func (m *machine) lengthOf(t *lua.LTable) int {
	low := 0
	if t == m.long && itemOf(t, m.longLength) != lua.LNil {
		low = m.longLength
	} else if !m.sparse[t] {
		low = t.Len()
	}
	step := 1
	for ; itemOf(t, low+step) != lua.LNil; step *= 2 {
		low += step
		if low > math.MaxInt32 {
			m.l.RaiseError("table overflow")
		}
	}
	length := low + sort.Search(step-1, func(i int) bool { return itemOf(t, low+i+1) == lua.LNil })
	if length >= lua.MaxArrayIndex {
		m.long, m.longLength = t, length
	}
	return length
}

func (m *machine) markSparse(t *lua.LTable) {
	if m.sparse == nil {
		m.sparse = map[*lua.LTable]bool{}
	}
	m.sparse[t] = true
}

// next may be given a key that table.remove has cut off the array. The library's would then skip a field.
func (m *machine) next(l *lua.LState) int {
	t, key := m.contentsOf(l, l.CheckTable(1)), l.Get(2)
	if i := indexOf(key); i > 0 && t.RawGetInt(i) == lua.LNil {
		if last := t.Len(); last == 0 {
			key = lua.LNil
		} else if last < i {
			key = lua.LNumber(last)
		}
	}
	key, value := m.behind(t, key)
	if key == lua.LNil {
		return push(l, key)
	}
	return push(l, key, value)
}

// behind returns the next key of t, and its value. The library looks up all the removed keys that lie between, and hashes each.
func (m *machine) behind(t *lua.LTable, key lua.LValue) (next, value lua.LValue) {
	m.work(min(1+m.removed*(1+m.largest/(16*bytesPerStep)), stepsPerLook))
	return t.Next(key)
}

// eachKey goes through the keys of t in no order.
func (m *machine) eachKey(t *lua.LTable, visit func(key lua.LValue)) {
	m.work(stepsPerLook / 16) // It may have much room with nothing in it.
	t.ForEach(func(key, _ lua.LValue) {
		m.work(1)
		visit(key)
	})
}

func nextItem(l *lua.LState) int {
	i := l.CheckInt(2) + 1
	if item := itemOf(l.CheckTable(1), i); item != lua.LNil {
		return push(l, lua.LNumber(i), item)
	}
	return 0
}

// iterating returns pairs or ipairs.
func (m *machine) iterating(step lua.LGFunction, from lua.LValue) lua.LGFunction {
	f := m.l.NewFunction(step)
	return func(l *lua.LState) int { return push(l, f, l.CheckTable(1), from) }
}

// nextPlace is nextItem up to the length, also past a nil.
func (m *machine) nextPlace(l *lua.LState) int {
	if t, i := l.CheckTable(1), l.CheckInt(2)+1; i <= m.lengthOf(t) {
		return push(l, lua.LNumber(i), itemOf(t, i))
	}
	return 0
}

// visiting returns table.foreach or foreachi, which end once their function returns a value.
func (m *machine) visiting(step lua.LGFunction, from lua.LValue) lua.LGFunction {
	f := m.l.NewFunction(step)
	return func(l *lua.LState) int {
		for t, visit, key := l.CheckTable(1), l.CheckFunction(2), from; ; l.Pop(1) {
			m.work(stepsPerLook / 16)
			push(l, visit, f, t, key)
			l.Call(2, 2)
			key = l.Get(-2)
			if key == lua.LNil {
				return 0
			}
			l.Call(2, 1)
			if l.Get(-1) != lua.LNil {
				return 1
			}
		}
	}
}

func (m *machine) unpack(l *lua.LState) int {
	t := l.CheckTable(1)
	first, last := intAt(l, 2, 1), intAt(l, 3, m.lengthOf(t))
	if last-first >= maxStack/2 {
		l.RaiseError("too many results to unpack")
	}
	for i := first; i <= last; i++ {
		l.Push(itemOf(t, i))
	}
	m.work(max(last-first, 0))
	return max(last-first+1, 0)
}

func (m *machine) openTables() {
	m.module("table", map[string]lua.LGFunction{
		"getn": func(l *lua.LState) int { return push(l, lua.LNumber(m.lengthOf(l.CheckTable(1)))) },
		"maxn": func(l *lua.LState) int {
			var highest lua.LNumber
			m.eachKey(l.CheckTable(1), func(key lua.LValue) {
				n, _ := key.(lua.LNumber)
				highest = max(highest, n)
			})
			return push(l, highest)
		},
		"foreach":  m.visiting(m.next, lua.LNil),
		"foreachi": m.visiting(m.nextPlace, lua.LNumber(0)),
		"sort":     m.owning(m.sort),
		"insert": m.owning(func(l *lua.LState) int {
			t, value := l.CheckTable(1), l.CheckAny(max(l.GetTop(), 2))
			end := m.lengthOf(t) + 1
			at := end
			if l.GetTop() > 2 {
				at = intAt(l, 2, end)
			}
			for i := end; i > max(at, 0); i-- {
				m.work(1)
				m.rawSet(t, lua.LNumber(i), itemOf(t, i-1))
			}
			m.rawSet(t, lua.LNumber(at), value)
			return 0
		}),
		"remove": m.owning(m.remove),
		"concat": func(l *lua.LState) int {
			t, out := l.CheckTable(1), text{m: m}
			separator, _ := textOf(l.Get(2))
			for i, last := intAt(l, 3, 1), intAt(l, 4, m.lengthOf(t)); i <= last; i++ {
				item, ok := textOf(itemOf(t, i))
				if !ok {
					l.RaiseError("invalid value (at index %d) in table for 'concat'", i)
				}
				out.add(item)
				if i < last {
					out.add(separator)
				}
			}
			return push(l, out.value())
		},
	})
}

func (m *machine) sort(l *lua.LState) int {
	t, before := l.CheckTable(1), l.OptFunction(2, nil)
	m.spend(m.lengthOf(t) * valueBytes / 2)
	items := make([]lua.LValue, m.lengthOf(t))
	for i := range items {
		items[i] = itemOf(t, i+1)
	}
	sort.Slice(items, func(i, j int) bool {
		m.work(m.instructionSteps())
		if before == nil {
			return l.LessThan(items[i], items[j])
		}
		push(l, before, items[i], items[j])
		l.Call(2, 1)
		defer l.Pop(1)
		return l.ToBool(-1)
	})
	for i, item := range items {
		t.RawSetInt(i+1, item)
	}
	return 0
}

func (m *machine) remove(l *lua.LState) int {
	t := l.CheckTable(1)
	length := m.lengthOf(t)
	at := intAt(l, 2, length)
	if at < 1 || at > length {
		return 0
	} else if !m.sparse[t] && length < lua.MaxArrayIndex {
		m.work((length - at) / 64)
		return push(l, t.Remove(at))
	}
	removed := itemOf(t, at)
	for i := at; i <= length; i++ {
		m.work(1)
		m.rawSet(t, lua.LNumber(i), itemOf(t, i+1))
	}
	return push(l, removed)
}
