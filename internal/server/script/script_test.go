package script

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"
)

// A host's clock advances by step at each reading. It also finds the most that the heap has held.
type host struct {
	step, ran      time.Duration
	reserved, peak uint64
}

func (h *host) TakeTurn() error { return nil }

func (h *host) Ran() time.Duration {
	h.ran += h.step
	return h.ran
}

func (h *host) Reserve(bytes int) error {
	const every = 16 << 20
	if (h.reserved+uint64(bytes))/every > h.reserved/every {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		h.peak = max(h.peak, stats.HeapAlloc)
	}
	h.reserved += uint64(bytes)
	return nil
}

func runWith(t *testing.T, h *host, source string) (string, error) {
	t.Helper()
	s, err := Compile(source)
	if err != nil {
		t.Fatalf("%s: %v", source, err)
	}
	reply, err := s.Run(Env{Meter: &Meter{Host: h}, Call: func([][]byte) ([]byte, error) { return []byte("+OK\r\n"), nil }})
	return string(reply), err
}

func TestAScriptThatTakesTooLongIsStopped(t *testing.T) {
	for _, source := range []string{
		"while true do end",
		"while true do pcall(function() while true do end end) end",
		"local function f() return f() end return f()",
		"return string.find(('a'):rep(40), ('a*'):rep(20) .. 'b')",
		"return string.find(('('):rep(1e6), '%b()')",
	} {
		if reply, err := runWith(t, &host{step: time.Millisecond}, source); !errors.Is(err, ErrLimit) || !strings.Contains(err.Error(), "ran for") {
			t.Errorf("%s => %.80q, %v", source, reply, err)
		}
	}
}

// The process stands still for a minute, early in a short script.
type pausedHost struct{ host }

func (h *pausedHost) Ran() time.Duration { return time.Minute + h.host.Ran() }

func TestAPauseOfTheNodeIsNotChargedToAScript(t *testing.T) {
	s, err := Compile("for i = 1, 1e4 do end return 1")
	if err != nil {
		t.Fatal(err)
	}
	if reply, err := s.Run(Env{Meter: &Meter{Host: &pausedHost{host{step: time.Microsecond}}}}); string(reply) != ":1\r\n" {
		t.Errorf("it ends with %q, %v", reply, err)
	}
}

// One instruction can compare or hash megabytes, so a thousand of them must not pass between two readings of the clock.
func TestWorkOnLongStringsIsTimedAsItGoes(t *testing.T) {
	const long = "local a = ('x'):rep(4e6) local b = a .. 'y' "
	for _, source := range []string{
		long + "for i = 1, 150 do local _ = a < b end",
		long + "table.sort({" + strings.Repeat("a, b, ", 100) + "})",
	} {
		if reply, err := runWith(t, &host{step: maxTime / 10}, source); !errors.Is(err, ErrLimit) {
			t.Errorf("%.70s => %.80q, %v", source, reply, err)
		}
	}
}

func TestAScriptThatTakesTooMuchMemoryIsStopped(t *testing.T) {
	const loop = "local t, big = {}, ('x'):rep(1e5) for i = 1, 1e9 do "
	for _, source := range []string{
		"return ('x'):rep(1e10)",
		"local s = 'x' while true do s = s .. s end",
		"local s = ('x'):rep(1e5) return (s:gsub('.', s))",
		"local t = {('x'):rep(1e3)} for i = 1, 40 do t = {t, t} end return t",
		"local t = {('x'):rep(1e3)} for i = 1, 40 do t = {t, t} end return cjson.encode(t)",
		"local t = {} for i = 1, 1e4 do t[i] = '' end return table.concat(t, ('x'):rep(1e6))",
		"return cjson.decode('[' .. ('{\"a\":1},'):rep(1e6) .. '1]')",
		"local t = {('x'):rep(1e6)} for i = 1, 15 do t = {t, t} end return cmsgpack.pack(t)",
		`return cmsgpack.unpack('\221\255\255\255\255' .. ('\129\161a\1'):rep(1e6))`,
		loop + "t[i] = cmsgpack.unpack(cmsgpack.pack(big)) end",
		loop + "t = {t} end",
		loop + "t = {a = t} end",
		loop + "local u = {} u.a, u[1], u[0.5] = t, 1, 1 t = u end",
		loop + "t = {t, [1e6] = 1} end",
		loop + "t = {t, [16000] = 1} end",
		loop + "t = {t} t[1e6] = 1 end",
		loop + "t = {t} t[16000] = 1 end",
		loop + "t = {t} rawset(t, 1e6, 1) end",
		loop + "t = {t} rawset(t, 16000, 1) end",
		loop + "t = {t} table.insert(t, 1e6, 1) end",
		loop + "t = {t} table.insert(t, 16000, 1) end",
		loop + "t = {t} setmetatable({}, {__newindex = t})[1e6] = 1 end",
		loop + "t = {t} setmetatable({}, {__newindex = t})[16000] = 1 end",
		loop + "t = {t, big:byte(1, 1e4)} end",
		loop + "local u = t t = function() return u end end",
		loop + "t[i] = big:upper() end",
		loop + "t[i] = string.format('%s%d', big, i) end",
		loop + "t[i] = select(2, pcall(function() error(big) end)) end",
	} {
		h := new(host)
		if reply, err := runWith(t, h, source); !errors.Is(err, ErrLimit) || h.peak > 2*maxBytes {
			t.Errorf("%s => %.80q, %v, with %d MiB in use", source, reply, err, h.peak>>20)
		}
	}
}

func TestNestingEndsInAnError(t *testing.T) {
	for _, source := range []string{"return " + strings.Repeat("{", 20000) + strings.Repeat("}", 20000), "return 1" + strings.Repeat("+x", 20000), strings.Repeat(" ", MaxSourceBytes+1)} {
		if _, err := Compile(source); err == nil {
			t.Errorf("%.20s... compiles", source)
		}
	}
	for _, source := range []string{
		"local function f() return 1 + f() end return f()",
		"local function f() return (('x'):gsub('.', f)) end return f()",
		"local function f() assert(pcall(f)) end f()",
		"local t = {} t[1] = t return t",
		"local t = {} t[1] = t return cjson.encode(t)",
		"return cjson.decode(('['):rep(5000) .. (']'):rep(5000))",
		"return ('a'):rep(1e5):match(('a?'):rep(1e5))",
		"return unpack({}, 1, 1e9)",
	} {
		if reply, err := runWith(t, new(host), source); !errors.Is(err, ErrLimit) && !strings.HasPrefix(reply, "-ERR") {
			t.Errorf("%s => %.80q, %v", source, reply, err)
		}
	}
}

// Redis would go on with these scripts, or further. As errors of their own, they would keep half of their writes.
func TestOurLimitsOnDepthStopAScript(t *testing.T) {
	for _, source := range []string{
		"local function sum(n) return n == 0 and 0 or n + sum(n - 1) end return sum(250)",
		"local function f(n, ...) return n == 0 and 0 or 1 + f(n - 1, ...) end return f(20, unpack({}, 1, 5000))",
		"return ('a'):rep(1e4):match(('a?'):rep(1e4))",
		"return cjson.decode(('['):rep(600) .. (']'):rep(600))",
		`return cmsgpack.unpack(('\145'):rep(600) .. '1')`,
		"return cmsgpack.unpack(('1'):rep(1e5))",
		"local t = {} for i = 1, 600 do t = {t} end return cjson.encode(t)",
	} {
		for _, source := range []string{source, "pcall(function() " + source + " end) return 1"} {
			if reply, err := runWith(t, new(host), source); !errors.Is(err, ErrLimit) {
				t.Errorf("%s => %.80q, %v", source, reply, err)
			}
		}
	}
	for _, source := range []string{"error('stack overflow')", "assert(false, 'my stack overflow')", "error(': stack overflow', 0)"} {
		if reply, err := runWith(t, new(host), source); err != nil || !strings.HasPrefix(reply, "-") {
			t.Errorf("%s => %.80q, %v", source, reply, err)
		}
	}
}

func TestAScriptReachesNothingThatOutlastsIt(t *testing.T) {
	for source := range strings.SplitSeq("x = 1;_G.x = 1;function f() end;rawset(_G, 'x', 1);redis.call = 1;math.x = 1;table.insert(string, 1);setmetatable(cjson, {});"+
		"getmetatable('').__index = {};getmetatable(_G).__index = {};return io;return os;return load;return loadstring;return loadfile;return dofile;return require;return getfenv;return debug", ";") {
		if reply, err := runWith(t, new(host), source); !strings.HasPrefix(reply, "-ERR") {
			t.Errorf("%s => %q, %v", source, reply, err)
		}
	}
	if reply, _ := runWith(t, new(host), `return {err = 'a\r\n+OK'}`); reply != "-a  +OK\r\n" {
		t.Errorf("an error with a line end is sent as %q", reply)
	}
}

// The replies are those of Redis 7.0.15.
func TestTablesAndFunctionsAreThoseOfLua(t *testing.T) {
	const long = "local t = {} for i = 1, 20000 do t[#t + 1] = i end "
	for source, want := range map[string]string{
		"return xpcall(error, error) and 1 or 2":                                  ":2",
		"local t = {'a', 'b'} t[100] = 'c' return #t":                             ":2",
		"return #{[7] = 1}":                                                       ":0",
		"return #{1, nil, 3}":                                                     ":3",
		"local t = {} for i = 9, 1, -1 do t[i] = i end return #t":                 ":9",
		"local t = {} t[100] = 1 table.insert(t, 5) return t[1]":                  ":5",
		"local t = {1, 2, 3} t[10] = 7 table.remove(t, 1) return t[10] * 10 + #t": ":72",
		"return #setmetatable({}, {__len = function() return 9 end})":             ":0",
		"for i = 1, 3 do local seen = {} seen[999999] = true end return 1":        ":1",
		"local t, n = {1, 2, a = 1, b = 2}, 0 for k in pairs(t) do n = n + 1 if k == 2 then table.remove(t) end end return n": ":4",
		long + "local n = 0 for _ in ipairs(t) do n = n + 1 end for _ in pairs(t) do n = n + 1 end return n":                  ":40000",
		long + "table.insert(t, 1, 0) table.remove(t, 2) table.remove(t, 2) return t[#t] + #t":                                ":39999",
		long + "table.sort(t, function(a, b) return a > b end) return cjson.decode(cjson.encode(t))[20000]":                   ":1",
		"return #{" + strings.Repeat("1,", 26000) + "2}":                                                                      ":26001",
		"--[= note\nreturn math.floor(math.log10(1e15))":                                                                      ":15",
		"local x = 5 local function f() x = 6 return 1 end return x + f()":                                                    ":7",
		"local t = {'a'} t[#t], t[1] = nil, t[#t] return #t":                                                                  ":0",
		long + "return t":                       "*20000",
		"return math.mod(-7, 5)":                ":-2",
		"return (('a)b'):find(')'))":            ":2",
		"return #string.format('%+x% u', 1, 1)": ":2",
		"return (pcall(string.sub, 'a'))":       "$-1",
		"return (pcall(string.rep, 'a', nil))":  "$-1",
	} {
		if reply, err := runWith(t, new(host), source); !strings.HasPrefix(reply, want+"\r\n") {
			t.Errorf("%s => %.80q, %v; want %s", source, reply, err, want)
		}
	}
}

// Each of these makes few instructions, but calls that take seconds if their strings and tables are large.
func TestTheWorkWithinOneCallIsTimedAsItGoes(t *testing.T) {
	const padded = "local s, t = (' '):rep(3e4) .. '1', {} for i = 1, 200 do t[i] = s end "
	const emptied = "local t = {} for i = 1, 1200 do t[-i] = 1 end for i = 1, 1199 do t[-i] = nil end "
	for _, test := range []struct{ setUp, calls string }{
		{padded, "math.max(unpack(t))"},
		{padded, "bit.bor(unpack(t))"},
		{padded, "string.char(unpack(t))"},
		{padded, "string.format(('%d'):rep(200), unpack(t))"},
		{emptied, "for i = 1, 200 do next(t) end"},
		{emptied, "for i = 1, 200 do cjson.encode(t) end"},
		{emptied, "for i = 1, 200 do cmsgpack.pack(t) end"},
		{`local s = '\222\255\255' .. ('\1'):rep(2 * 65535) `, "cmsgpack.unpack(s) cmsgpack.unpack(s)"},
		{emptied + "local sets = {{set = t}} for i = 2, 200 do sets[i] = sets[1] end ", "return sets"},
		{"local s = ('ab'):rep(1e4) ", "string.find(s .. s, s .. 'c', 1, true)"},
		{"local s, t = ('x'):rep(2e7), {} setmetatable(t, {__newindex = t}) ", "t[s] = 1"},
	} {
		without, with := &host{step: 1}, &host{step: 1}
		runWith(t, without, test.setUp)
		runWith(t, with, test.setUp+test.calls)
		if looks := with.ran - without.ran; looks < 200 {
			t.Errorf("the clock was read only %d times during %s", looks, test.calls)
		}
	}
}

func heapUse() (live, ever int64) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), int64(stats.TotalAlloc)
}

func TestAnErrorCostsNothingForTheTailCallsBeforeIt(t *testing.T) {
	const f = "local function f(n, last) if n == 0 then last('x') return end return f(n - 1, last) end "
	for _, call := range []string{"f(3e5, LAST)", "pcall(f, 3e5, LAST)"} {
		_, start := heapUse()
		runWith(t, new(host), f+strings.Replace(call, "LAST", "type", 1))
		_, between := heapUse()
		runWith(t, new(host), f+strings.Replace(call, "LAST", "error", 1))
		if _, end := heapUse(); end-between > between-start+1<<20 {
			t.Errorf("%s allocates %d bytes with an error, and %d without", call, end-between, between-start)
		}
	}
}

func TestAScriptOfManyFunctionsIsSmallOrRefused(t *testing.T) {
	source := func(functions int) string { return "return {" + strings.Repeat("function()end,", functions) + "}" }
	before, _ := heapUse()
	s, err := Compile(source(1000))
	if after, _ := heapUse(); err != nil || after-before > 2<<20 {
		t.Errorf("1000 functions keep %d bytes: %v", after-before, err)
	}
	runtime.KeepAlive(s)
	if _, err := Compile(source(1001)); err == nil {
		t.Error("1001 functions compile")
	}
}
