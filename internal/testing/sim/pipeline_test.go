package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/drover-kv/drover/internal/base/wire"
)

// pipeline sends the commands "increment" and "get" together, through the one pipeline that a
// script has for the key. lose=, lose-answer= and delay= name commands by their places, such as
// 1,2, and act on their first attempts; a delay lasts a second. With "&", the script goes on
// without the answers.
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
		req := map[string]wire.Request{"get": {Op: wire.Get, Key: key}, "increment": {Op: wire.Increment, Key: key, Delta: 1}}[verb]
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
		if named("delay") {
			op.delay = 1000 * ms
		}
	}
	pl.flush()
	s.runUntil(2*answerWithin, func() bool { return len(answers) == len(verbs) || slices.Contains(a.words, "&") })
}
