package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/wire"
)

func long(value string) []byte { return []byte(value + strings.Repeat(".", 5000)) }

// pipeline sends the commands "increment" and "get" together, through the one pipeline that a
// script has for the key. lose=, lose-answer= and delay= name commands by their places, such as
// 1,2, and act on their first attempts; a delay lasts a second. With "&", the script goes on
// without the answers.
//
// There are also "set" and "getset", of values that no replica keeps for retries by itself, and "getdel".
// lose-result= loses the first answer that says that a command has applied. no-room= gives it no room for a long
// value, and busy= has another client replace the first that it sees.
func (s *script) pipeline(a args) {
	key := []byte(a.words[0])
	i := slices.IndexFunc(s.pipelines, func(pl *pipeline) bool { return string(pl.key) == a.words[0] })
	if i < 0 {
		i = len(s.pipelines)
		s.newPipeline(key)
	}
	pl, timeout := s.pipelines[i], answerWithin
	if retrying := a.named["retrying"]; retrying != "" {
		timeout = duration(retrying)
	}
	verbs := slices.DeleteFunc(slices.Clone(a.words[1:]), func(word string) bool { return word == "&" })
	var answers []string
	for i, verb := range verbs {
		value, old := long(fmt.Sprint("v", len(pl.commands)+1)), wire.Options{Flags: wire.ReturnOld}
		req := map[string]wire.Request{
			"get": {Op: wire.Get}, "increment": {Op: wire.Increment, Delta: 1}, "set": {Op: wire.Put, Value: value},
			"getset": {Op: wire.Put, Value: value, Options: old}, "getdel": {Op: wire.DeleteIfPresent, Options: old},
		}[verb]
		req.Key = key
		op := pl.push(req, timeout, func(resp wire.Response) {
			if !resp.Code.Final() && resp.Code != wire.Unknown {
				answers = append(answers, "refused")
			} else {
				answers = append(answers, describeResponse(req.Op, &resp))
			}
			if len(answers) == len(verbs) {
				s.printf("pipeline %s: %s", key, strings.Join(answers, ", "))
			}
		})
		named := func(option string) bool { return slices.Contains(strings.Split(a.named[option], ","), fmt.Sprint(i+1)) }
		op.losesRequest, op.losesAnswer = named("lose"), named("lose-answer")
		op.losesResult = named("lose-result")
		busy := named("busy")
		op.hasRoom = func() bool {
			if busy {
				busy, pl.arrives = false, s.now+100*ms // The other write comes first.
				s.newClient().do(wire.Request{Op: wire.Put, Key: key, Value: long("other")}, answerWithin, func(wire.Response) {})
			}
			return !named("no-room")
		}
		if named("delay") {
			op.delay = 1000 * ms
		}
	}
	pl.flush()
	s.runUntil(2*answerWithin, func() bool { return len(answers) == len(verbs) || slices.Contains(a.words, "&") })
}
