package api

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

func TestPagesAddUpToTheList(t *testing.T) {
	all := make([]Range, 2*pageRanges+7)
	for i := 1; i < len(all); i++ {
		all[i].Start = Key(fmt.Sprintf("%08d", i))
		all[i-1].End = all[i].Start
	}
	for _, c := range []struct {
		q    RangeQuery
		want []Range
	}{
		{RangeQuery{}, all},
		{RangeQuery{Limit: pageRanges}, all[:pageRanges]},
		{RangeQuery{From: new(Key("00000005x")), Limit: pageRanges + 1}, all[5 : pageRanges+6]},
		{RangeQuery{From: new(Key("00000007"))}, all[7:]},
	} {
		got, err := InPages(c.q, func(q RangeQuery) ([]Range, error) {
			list := slices.DeleteFunc(slices.Clone(all), func(r Range) bool { return r.endsBy(q.From) })
			list = list[:min(len(list), cmp.Or(q.Limit, len(list)))]
			if len(list) > pageRanges {
				t.Errorf("a page has %d ranges", len(list))
			}
			return list, nil
		})
		if err != nil || !slices.EqualFunc(got, c.want, func(a, b Range) bool { return a.Start == b.Start }) {
			t.Errorf("%+v: %d ranges in place of %d; %v", c.q, len(got), len(c.want), err)
		}
	}
}
