package api

import (
	"cmp"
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
			return nil, Errorf(Refused, "the node does not list ranges by pages: it runs a version older than 0.3.0")
		}
		all, page.From = append(all, list...), &list[len(list)-1].End
		if len(list) < page.Limit || *page.From == "" || len(all) == q.Limit {
			return all, nil
		}
	}
}

func (r Range) endsBy(key *Key) bool { return key != nil && r.End != "" && r.End <= *key }
