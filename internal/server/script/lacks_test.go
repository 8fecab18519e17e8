package script

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// ofRedis has what pairs gives for each library in Redis 7.0.15.
var ofRedis = map[string]string{
	"_G": "string xpcall tostring _VERSION unpack setmetatable next assert tonumber rawequal collectgarbage struct getmetatable ARGV _G cjson math pcall KEYS " +
		"redis type bit cmsgpack select rawset gcinfo rawget loadstring table coroutine pairs ipairs error load",
	"string": "sub upper len gfind rep find match char dump gmatch reverse byte format gsub lower",
	"table":  "setn insert getn foreachi maxn foreach concat sort remove",
	"math":   "log max acos huge ldexp pi cos tanh pow deg tan cosh sinh random randomseed frexp ceil floor rad abs sqrt modf asin min mod fmod log10 atan2 exp sin atan",
	"bit":    "band rshift bor bnot bswap bxor tobit ror lshift tohex rol arshift",
	"cjson": "_NAME encode decode_max_depth _VERSION decode_invalid_numbers encode_keep_buffer null encode_number_precision new encode_max_depth " +
		"encode_invalid_numbers decode encode_sparse_array",
	"cmsgpack": "_DESCRIPTION pack _NAME unpack _COPYRIGHT _VERSION unpack_one unpack_limit",
	"redis": "log LOG_WARNING error_reply REPL_AOF call REPL_ALL REDIS_VERSION_NUM REPL_SLAVE pcall LOG_NOTICE set_repl debug LOG_DEBUG sha1hex REDIS_VERSION " +
		"status_reply acl_check_cmd REPL_REPLICA breakpoint setresp replicate_commands LOG_VERBOSE REPL_NONE",
}

func TestWhatIsLeftOutIsWhatRedisHas(t *testing.T) {
	for library, names := range ofRedis {
		for name := range strings.FieldsSeq(names + " " + leftOut[library]) {
			reply, _ := runWith(t, new(host), fmt.Sprintf("return %s.%s ~= nil", library, name))
			if has, listed := reply == ":1\r\n", slices.Contains(strings.Fields(leftOut[library]), name); has == listed {
				t.Errorf("%s.%s is there: %v, and is listed as left out: %v", library, name, has, listed)
			}
		}
	}
}

func TestTheGlobalsCanBeListed(t *testing.T) {
	if reply, err := runWith(t, new(host), "local all = {} for k, v in pairs(_G) do all[k] = v end return all.redis == redis and all.KEYS == KEYS"); reply != ":1\r\n" {
		t.Errorf("it gives %q, %v", reply, err)
	}
}
