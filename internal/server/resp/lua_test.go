package resp

import (
	"slices"
	"strings"
	"testing"
)

// luaSamples has a script on each line.
const luaSamples = `return {1, 2.9, -2.9, 'x', true, false, {1, {2}}, nil, 5}
return {tostring(0.1 + 0.2), 1/3 .. '', 1e15 .. '', 2^53 .. '', 1e100 .. '', -0.00001 .. '', tostring(1/0), 100 .. 1}
return {tonumber('1e3'), tonumber(' 0x10 '), tonumber('010'), tonumber('z', 36), tonumber('') == nil, tonumber('1_0') == nil, tonumber(false) == nil}
return {'010' + 1, 010, 0x1F, -'2', '1e2' * 2, -7 % 3, 7 % -3, math.floor('3.7'), math.max('2', 10), tostring(math.huge)}
return 'x' + 1
return {} .. 'x'
return string.format('%d %5.2f %s %q %x %-5s| %05d %g %e %c %% %.2s %i', 3.9, 1/3, 1.5, 'a"\n', 255, 'é', 42, 1234567.5, 1.5, 65, 'abc', '7')
return {string.find('hello world', 'o w'), string.find('a.b', '.', 1, true), string.find('abc', 'b', -1) == nil, string.find('abc', '()(b)')}
return {string.match('key:12:x', '^(%a+):(%d+)'), string.match('  x ', '^%s*(.-)%s*$'), string.match('f(a(b))c', '%b()'), string.match('a-]', '[]-]+')}
return {string.match('THE (quick) fox', '%f[%a]%l+'), string.match('abab', '(ab)%1'), string.match('ab', 'a?c?b$'), string.match('a1', '[^%d]%W?%w'), string.match('', '.*')}
return {string.gsub('hello', 'l', '%0%%'), string.gsub('abc', '', '-'), string.gsub('a b', '%a', {a = 1}), string.gsub('aaa', '^a', 'b'), string.gsub('abc', '%w', string.upper, 2)}
local t = {} for k, v in string.gmatch('a=1, b=2', '(%w+)=(%w+)') do t[#t + 1] = k .. v end return t
return {('x'):rep(3), ('abc'):sub(-2), ('abc'):sub(2, 1), ('aBé'):upper(), ('abc'):reverse(), string.len(123.5), string.char(97, 98), ('abc'):byte(1, -1)}
return string.match('a', '[a')
local t = {3, 1, 2} table.sort(t) table.insert(t, 4) table.insert(t, 1, 0) return {table.remove(t), table.remove(t, 1), table.concat(t, ','), #t, table.concat({0.1 + 0.2})}
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return t
local t, i = {1, 2}, 1 t[1], t[2] = t[2], t[1] local a, b = 1, 2 a, b = b, a t[i], i = 9, 2 return {t[1], t[2], a, b, i}
local t = {} t[20000000] = 1 return t[20000000]
local function fib(n) return n < 2 and n or fib(n - 1) + fib(n - 2) end return fib(15)
local o = {n = 1} function o:add(k) self.n = self.n + k return self end function o.get() return o.n end return o:add(2):add(3).get()
local function f(...) return select('#', ...), ... end return {f(1, 2), (f(3)), f(f())}
local log = {} local t = setmetatable({}, {__newindex = log, __index = function(_, k) return k .. '!' end, __concat = function() return 'joined' end}) t.a = 1 return {log.a, t.b, t .. 'x'}
return {cjson.encode({1, 0.1, 'a/"\n\255', true, cjson.null, {}, {k = {1}}}), cjson.encode(1e15)}
local t = cjson.decode(' {"a": [1, 2.5e1, null, "\\u00e9\\ud83d\\ude00\\n\255"], "b": {"c": false}} ') return {t.a[2], t.a[3] == cjson.null, t.a[4], t.b.c == false}
return cjson.decode('{')
local t = {} for n in ('1e999 1e4932 1e4933 1e-999 -1e-4900 1e-5000 0e99999 1e99999999999 1e-99999999999999999999 1_0 nan inf'):gmatch('%S+') do for i = 1, 2 do local r = redis.pcall('INCRBYFLOAT', KEYS[1], n) t[#t + 1] = r.err or r end redis.call('DEL', KEYS[1]) end return t
return cmsgpack.pack(0, 127, 128, 255, 256, 65535, 65536, 2 ^ 32 - 1, 2 ^ 32, 2 ^ 62, -1, -32, -33, -128, -129, -32768, -32769, -2 ^ 31, -2 ^ 31 - 1, -2 ^ 63)
return cmsgpack.pack(0.5, 0.1, 1e300, 2 ^ 64, 1 / 0, -1 / 0, true, false, nil, type, cjson.null, '', '\0\255', {}, {1, {2}}, {k = {}}, {[2] = 1}, {[1.5] = 1}, {[0] = 1})
local t = {} for i, n in ipairs({31, 32, 255, 256, 65535, 65536}) do t[i] = cmsgpack.pack(('x'):rep(n)):sub(1, 6) end return t
local t, u = {}, {} for i = 1, 16 do t[i], u['k' .. i] = i, i end return {cmsgpack.pack(t), cmsgpack.pack(u):sub(1, 3), cmsgpack.unpack(cmsgpack.pack(u)).k16}
local t = {} t[1] = t return cmsgpack.pack(t)
return cmsgpack.pack()
local t = {cmsgpack.unpack(cmsgpack.pack(200, -200, 2 ^ 40, 0.5, 0.1, 'a\255', true, false))} for i, v in ipairs(t) do t[i] = tostring(v) end return t
local t = cmsgpack.unpack('\147\1\192\130\161a\2\161b\192') return {t[1], t[2] == nil, t[3].a, t[3].b == nil, select('#', cmsgpack.unpack('')), select('#', cmsgpack.unpack('\192\192'))}
return {tostring(cmsgpack.unpack('\207' .. ('\255'):rep(8))), cmsgpack.unpack(12)}
local t = {} for b = 0, 255 do t[b + 1] = {(pcall(cmsgpack.unpack, string.char(b))), (pcall(cmsgpack.unpack, string.char(b, 0, 0, 0, 0, 0, 0, 0, 0)))} end return t
return {select(2, pcall(cmsgpack.unpack, '\146\1')):match('Missing.*'), select(2, pcall(cmsgpack.unpack, '\193')):match('Bad.*'), (pcall(cmsgpack.unpack, '\129\192\1')), (pcall(cmsgpack.unpack, '\221\255\255\255\255'))}
return {{cmsgpack.unpack_one('abc')}, {cmsgpack.unpack_one('abc', 2)}, {cmsgpack.unpack_one('abc', 3)}, {cmsgpack.unpack_limit('abc', 2)}, {cmsgpack.unpack_limit('abc', 5, 1)}, {cmsgpack.unpack_limit('abc', 0)}, {cmsgpack.unpack_limit('abc', 0, 1)}}
return {(pcall(cmsgpack.unpack_one, 'abc', 4)), (pcall(cmsgpack.unpack_one, 'abc', -1)), (pcall(cmsgpack.unpack_limit, 'abc', -1)), (pcall(cmsgpack.unpack, {}))}
return {bit.band(0xff, 15, 7), bit.bor(1, 2), bit.bxor(3, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-16, 2), bit.tohex(255, 4), bit.tobit(2^32 + 1), bit.rol(1, 33)}
return {redis.sha1hex(''), redis.status_reply('FINE'), redis.error_reply('MINE bad'), redis.error_reply('word')}
return {pcall(error, 'x') == false, select(2, xpcall(function() error({}) end, type)), select(2, pcall(function() return 7 end))}
return {select(2, xpcall(function() redis.call('NOSUCH') end, type)), select(2, xpcall(function() error({err = 'A b'}) end, function(e) return e.err end)), type(select(2, pcall(error, {err = 'A b'})))}
redis.call('SET', KEYS[1], 0.1) local a = redis.call('GET', KEYS[1]) redis.call('SET', KEYS[1], 1700000000123) return {a, redis.call('GETDEL', KEYS[1]), ARGV[1]}
return {type(redis.call('GET', 'none')), redis.call('PING').ok, type(redis.pcall('NOSUCH').err), #redis.call('TIME')}
local n = 1 local function add() n = n + 1 end pcall(redis.call, 'NOSUCH') add() return n
local n = 1 local function get() return n end pcall(function() pcall(error, 'x') n = 2 error('y') end) n = n + 3 return get()
local get pcall(function() local kept = 7 get = function() return kept end error('x') end) pcall(function() local other = 8 end) return get()
return {{pcall(pcall, pcall, math.max, 1, 2)}, select('#', pcall(function() end)), (pcall(1)), {pcall(assert, false, 'mine')}}
return {{double = 1.5}, {double = 0.1}, {big_number = '123'}, {map = {a = 1}}, {set = {a = true}}, {double = 'no'}}
return {table.maxn({1, [1e9] = 1}), table.maxn({}), (pcall(string.char, 256)), string.char('065')}
local allowed = true allowed = redis.call('GET', 'none') and allowed return allowed
local a = 1 a = (tonumber('2') or 3) and a return a
local function keyOf(id) id = 'user:' .. id return id end return keyOf(7)
local function f(t) local n = 5 t = t or {} return n end return f()
local tonumber = function(x) return tonumber(x) or 0 end return tonumber('x')
local f while true do do local x = 1 f = function() return x end break end end local a, b = 8, 9 return f()
local function f() return 1, 2 end return {{5, x = f()}, {f(), x = f()}, {x = 1, 5, f()}, {5, (f())}}
return {tostring(1 % 0.1), 1e18 % 7, '7' % 4, setmetatable({}, {__mod = function(_, n) return n end}) % 3, (pcall(function() return {} % 2 end))}
local n = 0 for _, v in ipairs({4, 5}) do n = (false and 1 or 2) + n end return n
local n = 0 for _ in pairs({4, 5}) do break end for _ in pairs({4, 5}) do if false then n = 9 end n = n + 1 end return n
local n = 0 while false or n < 3 do n = n + 1 end repeat if nil then n = 9 end n = n + 1 until n > 5 return n
local n = 0 for _ in next, {1, 2} do n = n + 1 end return n
local t, n = {4, 5}, 0 do local a, b, c = 1, 1, 1 end for _, v in next, t do n = n + v end return n
local t = {} for i = -30, 22 do t[#t + 1] = string.format('%.17g %.17g %.17g %.17g', 10 ^ i, math.pow(1.05, i), math.log10(10 ^ i), (-3) ^ i) end return t
local t = {} for i = 1, 14 do t[i] = {math.floor(math.log10(10 ^ i - 1)), math.ceil(math.log10(10 ^ i + 1))} end return {t, tostring(math.log10(0)), 4 ^ 0.5, 2 ^ -1 * 4, -2 ^ 2}
return {select('2', 'a', 'b'), select('#x', 1), select(-1, 'a', 'b'), (pcall(select, 0))}
local t = {} for i, s in ipairs({redis.sha1hex('a'), '-1', '+f', '0x', '0X1f', ' 00 ', '', 'fffffffffffffffffg'}) do t[i] = tostring(tonumber(s, 16)) end return {t, (pcall(tonumber, '1', 99))}
local t, a = {'a'} t[#t], t[1] = nil, t[#t] a, a = 1, 2 return {#t, a}
local t, i = {}, 1 i, t[i] = 2, 'x' local u = t t, t.y = {}, 'y' return {u[1], u.y}
local x = 5 local function f() x = x + 1 return 1 end local function g() return x - f() end return {x + f(), x - f(), x % (f() + 99), x .. f(), g(), x + 0 + f(), x < f() + x - 1}
local t, k = {}, 'a' local old = t local function f() t, k = {}, 'b' return 1 end t[k] = f() return {old.a or 0, t.b or 0}
local x = 1 local function f() x = 9 return 0 end local function g() do local x end return x + f() end return g()
local o = setmetatable({}, {__add = function(a, b) return type(a) .. type(b) end, __pow = function(_, b) return b end}) return {o + '5', 'x' + o, o ^ 'y', '2' * '3'}
local function f(a, ...) return {arg.n, arg[1], arg[3]} end local function g(...) return arg == nil, ... end return {f(1, 2, nil, 4), g(5)}
return {table.foreach({a = 1}, function(k, v) return k .. v end), table.foreachi({4, 5}, function(i, v) if i == 2 then return v end end), select('#', table.foreach({}, type))}
return {string.format('%#x %#x %x', 0, 1, 2 ^ 63 + 2048), bit.tobit(2 ^ 53 + 2), bit.tobit(2 ^ 60 + 2 ^ 20), bit.tobit(-1.5), ('a'):match('a\0b'), ('a\0.'):find('\0.')}
return {(pcall(cjson.decode, '"\\ud83d"')), cjson.decode('"\\uFFFD"')}
local zero = tonumber('0') return {tostring(zero / zero), tostring(-zero), tostring(0 / 0)}
return redis.call('MULTI')
return redis.call('EVAL', 'return 1', 0)
return redis.call('GET', {})
error('mine')
error({err = 'MINE too'})
x = 1
return nosuch
string.rep = nil
rawset(_G, 'x', 1)
setmetatable(_G, {})
return io.open('nosuch')
return dofile('nosuch')
return require('os')
return (`

func wantTheLuaOfRedis(t *testing.T, c *client) {
	theirs := startRedis(t)
	const reading, writing = "\nreturn redis.call('EXISTS', KEYS[1])", "\nreturn redis.call('DEL', KEYS[1]) -- no-writes"
	fifty := "return {" + strings.Repeat("0, ", 50) // The library stores so many items at a time.
	built := []string{fifty + "unpack({1, 2})}", fifty + "x = type(1), y = 2, 7}", fifty + "x = type(1)}",
		"--[= a\n--[==\nreturn '--[=' --[=[ b ]=] .. 1 --[=", "return 1 --[=[ open", "return 1 --[[ open --[= a",
		"local t = {" + strings.Repeat("1,", 26000) + "2, unpack({3, 4})} return {#t, t[25551], t[26001], t[26003]}",
		"#!lua" + writing, "#!lua flags=no-writes" + reading, "#!lua flags=allow-stale,no-writes" + writing}
	for _, source := range slices.AppendSeq(built, strings.Lines(luaSamples)) {
		for _, server := range []*client{c, theirs} {
			server.sendRaw(encode("eval", source, "1", "lua", "arg"))
		}
		if got, want := c.reply(), theirs.reply(); got != want {
			t.Errorf("%s => %q, but Redis says %q", strings.TrimSpace(source), got, want)
		}
	}
}
