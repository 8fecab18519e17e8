package history

import "testing"

func TestEachAnomalyOfListsIsCaught(t *testing.T) {
	type lists = map[string]string
	for name, plant := range map[string]func(txns []ListTxn, final lists){
		"none":          func([]ListTxn, lists) {},
		"lost":          func(x []ListTxn, f lists) { x[1].Reads = nil; clear(f) },
		"twice":         func(_ []ListTxn, f lists) { f["a"] = "1 1 " },
		"refused":       func(x []ListTxn, _ lists) { x[0].Outcome = Refused },
		"half applied":  func(x []ListTxn, f lists) { x[0].Outcome, x[1].Reads, f["b"] = Unknown, nil, "" },
		"stale read":    func(x []ListTxn, _ lists) { x[1].Reads = lists{"a": ""} },
		"torn read":     func(x []ListTxn, _ lists) { x[1].Call, x[1].Reads["b"] = 0, "" },
		"invented read": func(x []ListTxn, _ lists) { x[1].Reads["b"] = "7 " },
		"write skew": func(x []ListTxn, f lists) {
			x[0].Reads, x[1].Reads = lists{"c": ""}, lists{"a": ""}
			x[1].Call, x[1].Appends, f["c"] = 0, []string{"c"}, "2 "
		},
	} {
		final := lists{"a": "1 ", "b": "1 "}
		txns := []ListTxn{
			{ID: "1", Appends: []string{"a", "b"}, Call: 1, Return: 2, Outcome: Done},
			{ID: "2", Reads: lists{"a": "1 ", "b": "1 "}, Call: 3, Return: 4, Outcome: Done},
		}
		plant(txns, final)
		if err := CheckLists(txns, final); (err == nil) != (name == "none") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
