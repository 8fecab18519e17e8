package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// A ListTxn reads some lists, and then appends its ID and a space to some.
type ListTxn struct {
	ID           string
	Reads        map[string]string // Only if it is Done.
	Appends      []string
	Call, Return time.Duration
	Outcome      Outcome
}

// CheckLists reports whether txns are strictly serializable, given the lists as they ended.
func CheckLists(txns []ListTxn, final map[string]string) error {
	txns = slices.SortedFunc(slices.Values(txns), func(a, b ListTxn) int { return cmp.Compare(a.Return, b.Return) })
	n, index := len(txns), map[string]int{}
	for i, t := range txns {
		index[t.ID] = i
	}
	// Vertex i is a transaction, and n+i the moment of its return.
	after, waits := make([][]int, 2*n), make([]int, 2*n)
	edge := func(a, b int) {
		if a != b {
			after[a] = append(after[a], b)
			waits[b]++
		}
	}
	writers, applied := map[string][]int{}, make([]int, n)
	for key, list := range final {
		for place, id := range strings.Fields(list) {
			i, sent := index[id]
			if !sent || !slices.Contains(txns[i].Appends, key) || slices.Contains(writers[key], i) {
				return fmt.Errorf("%s has %s twice, or unasked", key, id)
			}
			if place > 0 {
				edge(writers[key][place-1], i)
			}
			writers[key] = append(writers[key], i)
			applied[i]++
		}
	}
	for i, t := range txns {
		whole, none := applied[i] == len(t.Appends) && t.Outcome != Refused, applied[i] == 0 && t.Outcome != Done
		if !whole && !none {
			return fmt.Errorf("%d appends applied of %+v", applied[i], t)
		}
		for key, list := range t.Reads {
			seen, all := strings.Count(list, " "), writers[key]
			if !strings.HasPrefix(final[key], list) || slices.Contains(all[:seen], i) {
				return fmt.Errorf("%s ended as %q, but was read by %+v", key, final[key], t)
			}
			if seen > 0 {
				edge(all[seen-1], i)
			}
			if seen < len(all) {
				edge(i, all[seen])
			}
		}
		if t.Outcome == Done {
			edge(i, n+i)
		}
		edge(n+max(0, i-1), n+i)
		if earlier := sort.Search(n, func(j int) bool { return txns[j].Return >= t.Call }); earlier > 0 {
			edge(n+earlier-1, i)
		}
	}
	if i := firstUnordered(after, waits); i >= 0 {
		return fmt.Errorf("no order explains the lists, from about %+v", txns[i%n])
	}
	return nil
}

// firstUnordered returns the lowest vertex in or after a cycle, or -1. It uses up waits, the count of each vertex's incoming edges.
func firstUnordered(after [][]int, waits []int) int {
	var free []int
	for v, count := range waits {
		if count == 0 {
			free = append(free, v)
		}
	}
	for ; len(free) > 0; free = free[1:] {
		for _, v := range after[free[0]] {
			waits[v]--
			if waits[v] == 0 {
				free = append(free, v)
			}
		}
	}
	return slices.IndexFunc(waits, func(count int) bool { return count > 0 })
}
