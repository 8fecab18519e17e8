package script

import lua "github.com/yuin/gopher-lua"

// About what the library allocates, in bytes.
const (
	valueBytes = 48   // For a string's header, a number, or a slot of a table's array, with room to grow.
	fieldBytes = 192  // For any other key of a table, and for an empty table or a function.
	firstBytes = 2048 // More for a table's first key of either kind.
)

func (m *machine) newOps() []lua.LValue {
	var ops []lua.LValue
	for _, op := range []lua.LGFunction{m.concat, m.set, m.key, m.made, m.spread, number} {
		ops = append(ops, m.l.NewFunction(op))
	}
	return ops
}

func (m *machine) concat(l *lua.LState) int {
	a, aIsText := textOf(l.Get(1))
	b, bIsText := textOf(l.Get(2))
	if aIsText && bIsText {
		m.spend(len(a) + len(b) + valueBytes)
		return push(l, lua.LString(a+b))
	}
	for i := 1; i <= 2; i++ {
		if handler := l.GetMetaField(l.Get(i), "__concat"); handler != lua.LNil {
			l.Insert(handler, 1)
			l.Call(2, 1)
			return 1
		}
	}
	culprit := l.Get(1)
	if aIsText {
		culprit = l.Get(2)
	}
	l.RaiseError("attempt to concatenate a %v value", culprit.Type())
	return 0
}

func (m *machine) set(l *lua.LState) int {
	object, key, value := l.Get(1), l.Get(2), l.Get(3)
	for range maxDepth {
		t, isTable := object.(*lua.LTable)
		if !isTable {
			l.RaiseError("attempt to index a %v value", object.Type())
		}
		object = l.GetMetaField(t, "__newindex")
		if object == lua.LNil || t.RawGet(key) != lua.LNil {
			m.rawSet(t, key, value)
			return 0
		} else if object.Type() == lua.LTFunction {
			push(l, object, t, key, value)
			l.Call(3, 0)
			return 0
		}
	}
	l.RaiseError("loop in settable")
	return 0
}

func (m *machine) mustBeOwn(t *lua.LTable) {
	if m.frozen[t] {
		m.l.RaiseError("Attempt to modify a readonly table")
	}
}

// indexOf returns the place in a table's array that key stands for, or zero.
func indexOf(key lua.LValue) int {
	if n, ok := key.(lua.LNumber); ok && n >= 1 && n < lua.LNumber(lua.MaxArrayIndex) && n == lua.LNumber(int(n)) {
		return int(n)
	}
	return 0
}

func (m *machine) rawSet(t *lua.LTable, key, value lua.LValue) {
	m.mustBeOwn(t)
	switch i := indexOf(key); {
	case t.RawGet(key) != lua.LNil:
	case i > 1 && t.RawGetInt(i-1) != lua.LNil:
		m.spend(valueBytes)
	case i > 0:
		m.work(i / 64)
		m.spend(max(i-t.MaxN(), 1)*valueBytes + m.firstKey(t))
	default:
		m.spend(fieldBytes + m.firstKey(t))
	}
	m.l.RawSet(t, key, value)
}

func (m *machine) firstKey(t *lua.LTable) (bytes int) {
	if m.grown[t] {
		return 0
	} else if m.grown == nil {
		m.grown = map[*lua.LTable]bool{}
	}
	m.grown[t] = true
	return firstBytes
}

// key pays for a key in a table's constructor.
func (m *machine) key(l *lua.LState) int {
	m.spend(indexOf(l.Get(1))*valueBytes + firstBytes)
	return 1
}

// made pays for a function, or for a table that was written with so many fields.
func (m *machine) made(l *lua.LState) int {
	switch v := l.Get(1).(type) {
	case *lua.LTable:
		m.spend((1 + l.ToInt(2)) * fieldBytes)
	case *lua.LFunction:
		m.spend(fieldBytes + 2*valueBytes*len(v.Upvalues))
	}
	l.SetTop(1)
	return 1
}

// spread pays for all the values of a call that ends a table's constructor.
func (m *machine) spread(l *lua.LState) int {
	m.spend(firstBytes/4 + l.GetTop()*valueBytes)
	return l.GetTop()
}

// number turns a string into the number that it stands for, and leaves all else for the operator to find fault with.
func number(l *lua.LState) int {
	if text, isString := l.Get(1).(lua.LString); isString {
		if n, ok := parseNumber(string(text)); ok {
			return push(l, lua.LNumber(n))
		}
		l.RaiseError("attempt to perform arithmetic on a string value")
	}
	return 1
}
