package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// leftOut has the names that the Lua of Redis or Valkey has and ours has not, by their libraries. TestWhatIsLeftOutIsWhatRedisHas checks it.
var leftOut = map[string]string{
	"_G":     "collectgarbage coroutine gcinfo getfenv load loadstring os setfenv struct",
	"string": "dump",
	"table":  "setn",
	"cjson": "_NAME _VERSION new decode_array_with_array_mt decode_invalid_numbers decode_max_depth " +
		"encode_invalid_numbers encode_keep_buffer encode_max_depth encode_number_precision encode_sparse_array",
	"cmsgpack": "_COPYRIGHT _DESCRIPTION _NAME _VERSION",
	"redis": "acl_check_cmd breakpoint debug set_repl REPL_ALL REPL_AOF REPL_NONE REPL_REPLICA REPL_SLAVE " +
		"REDIS_VERSION REDIS_VERSION_NUM SERVER_NAME VALKEY_VERSION VALKEY_VERSION_NUM",
}

// miss notes that the script has found no such name in a library. It may only be testing for it, so that counts once an error follows.
func (m *machine) miss(library string, name lua.LValue) {
	text, _ := name.(lua.LString)
	for known := range strings.FieldsSeq(leftOut[library]) {
		m.missed = m.missed || known == string(text)
	}
}
