package script

import (
	"context"
	"errors"
	"math"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxStack bounds the values on a script's stack, and so those of unpack and of any call.
const maxStack = 1 << 15

func newMachine() *machine {
	l := lua.NewState(lua.Options{SkipOpenLibs: true, CallStackSize: maxCalls, RegistrySize: 256, RegistryGrowStep: 1024, RegistryMaxSize: maxStack})
	m := &machine{Context: context.Background(), l: l, globals: l.NewTable(), frozen: map[*lua.LTable]bool{}, null: l.NewUserData()}
	for _, open := range []lua.LGFunction{lua.OpenBase, lua.OpenString, lua.OpenMath} {
		l.Push(l.NewFunction(open))
		l.Call(0, 0)
	}
	m.ops, m.guarded = m.newOps(), l.NewFunction(func(l *lua.LState) int {
		l.Panic = raise
		l.Call(l.GetTop()-1, lua.MultRet)
		return l.GetTop()
	})
	m.openBase(l.G.Global)
	m.openTables()
	m.openStrings(l.GetGlobal("string").(*lua.LTable))
	m.openMath(l.GetGlobal("math").(*lua.LTable))
	m.openRedis()
	m.openMessagePack()
	m.module("bit", bitFunctions())
	m.module("cjson", map[string]lua.LGFunction{"encode": m.encodeJSON, "decode": m.decodeJSON}).RawSetString("null", m.null)

	// A script's own environment stays empty, so that every assignment to a global variable meets __newindex.
	l.Env = m.freeze(l.NewTable())
	m.freeze(m.globals).RawSetString("_G", l.Env)
	m.globals.Metatable = l.SetFuncs(l.NewTable(), map[string]lua.LGFunction{"__index": func(l *lua.LState) int {
		m.miss("_G", l.Get(2))
		l.RaiseError("Script attempted to access nonexistent global variable '%.100s'", l.ToString(2))
		return 0
	}})
	guard := l.SetFuncs(m.freeze(l.NewTable()), map[string]lua.LGFunction{"__newindex": m.owning(nil)})
	guard.RawSetString("__index", m.globals)
	guard.RawSetString("__metatable", lua.LTrue)
	l.Env.Metatable = guard
	l.SetContext(m)
	return m
}

func (m *machine) freeze(t *lua.LTable) *lua.LTable {
	m.frozen[t] = true
	return t
}

// module makes a library. A name that it lacks gives nil, since scripts test for those.
func (m *machine) module(name string, functions map[string]lua.LGFunction) *lua.LTable {
	t := m.l.SetFuncs(m.freeze(m.l.NewTable()), functions)
	t.Metatable = m.l.SetFuncs(m.freeze(m.l.NewTable()), map[string]lua.LGFunction{"__index": func(l *lua.LState) int {
		m.miss(name, l.Get(2))
		return 0
	}})
	m.globals.RawSetString(name, t)
	return t
}

// contentsOf returns the table that has what t shows. Only _G has nothing of its own.
func (m *machine) contentsOf(l *lua.LState, t *lua.LTable) *lua.LTable {
	if t == l.Env {
		return m.globals
	}
	return t
}

func original(module *lua.LTable, name string) lua.LGFunction {
	return module.RawGetString(name).(*lua.LFunction).GFunction
}

// owning guards a function that changes the table in its first argument.
func (m *machine) owning(f lua.LGFunction) lua.LGFunction {
	return func(l *lua.LState) int {
		m.mustBeOwn(l.CheckTable(1))
		return f(l)
	}
}

// openBase leaves out all that loads code, which would not be rewritten, and all that prints or reaches an environment.
func (m *machine) openBase(base *lua.LTable) {
	for name := range strings.FieldsSeq("rawequal type _VERSION") {
		m.globals.RawSetString(name, base.RawGetString(name))
	}
	m.l.SetFuncs(m.globals, map[string]lua.LGFunction{
		"setmetatable": m.owning(original(base, "setmetatable")),
		"error":        m.raising(original(base, "error")),
		"getmetatable": func(l *lua.LState) int {
			if t, _ := l.Get(1).(*lua.LTable); m.frozen[t] && t != l.Env { // In Redis a library has none.
				return push(l, lua.LNil)
			}
			return original(base, "getmetatable")(l)
		},
		"rawget": func(l *lua.LState) int {
			t := m.contentsOf(l, l.CheckTable(1))
			value := t.RawGet(l.CheckAny(2))
			m.missed = m.missed || value == lua.LNil && m.frozen[t]
			return push(l, value)
		},
		"next":     m.next,
		"pairs":    m.iterating(m.next, lua.LNil),
		"ipairs":   m.iterating(nextItem, lua.LNumber(0)),
		"tonumber": toNumber,
		"pcall":    m.pcall,
		"unpack":   m.unpack,
		"select": func(l *lua.LState) int {
			if strings.HasPrefix(lua.LVAsString(l.Get(1)), "#") {
				return push(l, lua.LNumber(l.GetTop()-1))
			}
			l.Replace(1, lua.LNumber(neededInt(l, 1)))
			return original(base, "select")(l)
		},
		"assert": m.raising(func(l *lua.LState) int {
			if !lua.LVAsBool(l.CheckAny(1)) {
				l.Error(lua.LString(l.OptString(2, "assertion failed!")), 0)
			}
			return l.GetTop()
		}),
		"xpcall": func(l *lua.LState) int {
			handler := l.CheckAny(2)
			l.SetTop(1)
			if results := m.protectedCall(l); l.Get(1) == lua.LTrue {
				return results
			}
			l.Replace(1, handler)
			m.protectedCall(l)
			l.Replace(1, lua.LFalse)
			l.SetTop(2)
			return 2
		},
		"rawset": func(l *lua.LState) int {
			m.rawSet(l.CheckTable(1), l.CheckAny(2), l.CheckAny(3))
			return push(l, l.Get(1))
		},
		"tostring": func(l *lua.LState) int {
			if text, ok := textOf(l.CheckAny(1)); ok {
				return push(l, lua.LString(text))
			}
			return push(l, l.ToStringMeta(l.Get(1)))
		},
	})
}

// pcall gives only the text of an error reply, as in Redis, where xpcall does not.
func (m *machine) pcall(l *lua.LState) int {
	results := m.protectedCall(l)
	if text, isError := fieldOf(l.Get(2), "err"); isError && l.Get(1) == lua.LFalse {
		m.spend(len(text))
		l.Replace(2, lua.LString(text))
	}
	return results
}

// protectedCall makes its call on a stack of its own. At an error the library cuts every closure off from the
// variables on the whole stack, also from those of the functions that go on.
func (m *machine) protectedCall(l *lua.LState) int {
	l.CheckAny(1)
	inner := m.nextStack()
	inner.Push(m.guarded)
	l.XMoveTo(inner, l.GetTop())
	m.l, m.depth = inner, m.depth+1
	err := inner.PCall(inner.GetTop()-1, lua.MultRet, nil)
	m.l, m.depth = l, m.depth-1
	if err == nil {
		l.Push(lua.LTrue)
		inner.XMoveTo(l, inner.GetTop())
		return l.GetTop()
	}
	m.caught(err)
	raised := raisedBy(err)
	m.work(stepsPerLook / 8)
	m.spend(len(lua.LVAsString(raised)))
	return push(l, lua.LFalse, raised)
}

// nextStack returns an empty stack for one more protected call within those that are open. All but the first cost what they may grow to.
func (m *machine) nextStack() *lua.LState {
	if m.depth > m.deepest {
		m.spend(maxStack * valueBytes / 3)
		m.deepest = m.depth
	}
	if m.depth == len(m.stacks) {
		stack, cancel := m.l.NewThread()
		cancel()
		stack.SetContext(m)
		m.stacks = append(m.stacks, stack)
	}
	m.stacks[m.depth].SetTop(0)
	return m.stacks[m.depth]
}

// raise keeps the library from making a trace of the stack, which has a line for each tail call that led there. Each PCall undoes that.
func raise(l *lua.LState) {
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: l.Get(-1), StackTrace: "none"})
}

func raisedBy(err error) lua.LValue {
	if e, ok := errors.AsType[*lua.ApiError](err); ok {
		return e.Object
	}
	return lua.LString(err.Error())
}

func (m *machine) openMath(module *lua.LTable) {
	functions := map[string]lua.LGFunction{}
	module.ForEach(func(name, value lua.LValue) {
		if f, isFunction := value.(*lua.LFunction); isFunction {
			functions[name.String()] = func(l *lua.LState) int {
				for i := 1; i <= l.GetTop(); i++ {
					l.Replace(i, lua.LNumber(numberAt(l, i)))
				}
				return f.GFunction(l)
			}
		}
	})
	functions["randomseed"] = func(*lua.LState) int { return 0 } // The library's would seed the whole process's generator.
	functions["pow"] = func(l *lua.LState) int { return push(l, lua.LNumber(power(numberAt(l, 1), numberAt(l, 2)))) }
	functions["log10"] = func(l *lua.LState) int { return push(l, lua.LNumber(log10(numberAt(l, 1)))) }
	functions["mod"] = functions["fmod"]
	t := m.module("math", functions)
	t.RawSetString("pi", lua.LNumber(math.Pi))
	t.RawSetString("huge", lua.LNumber(math.Inf(1)))
}
