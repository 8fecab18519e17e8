package api

import (
	"cmp"
	"slices"
)

// pageRanges take a node about 5 MB, and a third of a second.
const pageRanges = 20_000

// InPages returns the ranges that q picks, and asks for a page of them at a time. So no call takes long,
// and no node holds the whole list.
func InPages(q RangeQuery, ask func(RangeQuery) ([]Range, error)) ([]Range, error) {
	if q.Key != nil || q.ID != 0 {
		return ask(q)
	}
	all, page := []Range{}, q
	page.From = cmp.Or(q.From, new(Key))
	for {
		page.Limit = pageRanges
		if q.Limit > 0 {
			page.Limit = min(pageRanges, q.Limit-len(all))
		}
		list, err := ask(page)
		if err != nil || len(list) == 0 {
			return all, err
		}
		if list[0].endsBy(page.From) {
			return inOnePage(q, ask)
		}
		all, page.From = append(all, list...), &list[len(list)-1].End
		if len(list) < page.Limit || *page.From == "" || len(all) == q.Limit {
			return all, nil
		}
	}
}

// inOnePage is InPages for a node or a planner of version 0.2.0, which ignores From.
func inOnePage(q RangeQuery, ask func(RangeQuery) ([]Range, error)) ([]Range, error) {
	all, err := ask(RangeQuery{Unavailable: q.Unavailable})
	all = slices.DeleteFunc(all, func(r Range) bool { return r.endsBy(q.From) })
	return all[:min(len(all), cmp.Or(q.Limit, len(all)))], err
}

func (r Range) endsBy(key *Key) bool { return key != nil && r.End != "" && r.End <= *key }
