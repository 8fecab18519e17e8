//go:build linux

package main

import (
	_ "embed"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

//go:embed promises.md
var promiseList string

// promises returns the numbers of promises.md, in order.
func promises() (ids []string) {
	for _, row := range regexp.MustCompile(`(?m)^\| ([BD]\d+) \|`).FindAllStringSubmatch(promiseList, -1) {
		ids = append(ids, row[1])
	}
	return ids
}

// underLoad are the promises that every scenario with the recorded load checks.
const underLoad = "B2 B3 B4 B7 D1 D2 D3 D5 D10 D36 D47"

// aims says which other promises each scenario tries to break.
var aims = map[string]string{
	"faults-grow faults-zombie":                                 "B13",
	"faults-grow faults-drain":                                  "B8 B9 D19",
	"faults-drain":                                              "D22",
	"faults-truth":                                              "B5 D11 D32 D35",
	"faults-zombie moves-zombies":                               "B6 B12 D18",
	"faults-zombie":                                             "D21",
	"faults-flipped-bit":                                        "D25",
	"rolling-restart stop-amid-faults":                          "D17",
	"grow-skewed grow-time-ordered many-ranges":                 "B8 D19",
	"slow-one slow-two slow-all slow-in-turn":                   "D15",
	"overload-one-client overload-many-clients overload-redis":  "D16",
	"overload-retries overload-grow overload-large-values":      "D16",
	"expiry clocks":                                             "D7 D29 D30",
	"upgrade recover-in-upgrade":                                "D40",
	"backup":                                                    "D37 D38",
	"backup-other-storage backup-longest-keys":                  "D37",
	"recover recover-in-upgrade recover-damage":                 "D39",
	"recover-old-copy recover-learner":                          "D39",
	"recover-through-absent recover-missed-split":               "B15 D39",
	"recover-damage recover-missed-split disk-read-outage":      "D26",
	"drain-zones":                                               "D23",
	"planner-wakes":                                             "D32 D33",
	"pipeline-refused pipeline-ranges":                          "D5",
	"pipeline-interleaved clients-hostile clients-strangers":    "D46",
	"pipeline-large-values clients-large-values":                "D8",
	"net-one-way net-one-way-of-three net-large-packets":        "D14",
	"net-half-deaf net-deaf-successor net-one-after-another":    "B13",
	"net-large-needed net-large-needed-tls":                     "B4 D10",
	"net-large-needed-many":                                     "B4 D10",
	"net-seven-links net-random-links":                          "D14",
	"net-one-way net-long-partition disk-stall":                 "D32",
	"net-dead-after net-planner-links":                          "D21 D34",
	"net-broken-link net-broken-link-of-five net-client-link":   "B13",
	"net-loss net-forgotten-connections net-needed-is-late":     "B4 D10",
	"net-far-apart slow-and-dead disk-slow-election":            "B4 D10",
	"no-majority":                                               "B1 D4",
	"no-majority disk-stall-two":                                "B5 D11 D12 D34",
	"disk-stall-two-busy":                                       "D12",
	"disk-power disk-power-at-birth":                            "B1 B15",
	"disk-old disk-old-majority disk-old-unseen disk-old-image": "B14 D24",
	"disk-old-unseen disk-old-image":                            "B15 D26",
	"disk-clone-apart clients-foreign-node":                     "D24",
	"disk-stall":                                                "D35",
	"disk-full":                                                 "D28",
	"disk-errors disk-read-outage":                              "D25 D27",
	"moves-both-ends moves-two-faults":                          "B9 D20",
	"moves-planner-splits":                                      "D22",
	"moves-hot-range":                                           "B10 B11 D20 D22",
	"moves-needs-snapshot moves-needs-snapshots":                "B4 D10",
	"moves-spare-a-node":                                        "D13 D33",
	"clients-give-up":                                           "D6 D9",
	"clients-late-request clients-long-pause":                   "D1",
	"clients-roles":                                             "D41 D42 D43 D44 D45",
	"restart-one-down reboot-one-down reboot-alone":             "D48",
	"reboot-one-down":                                           "B1 B15 D49",
	"reboot-old-image reboot-all-old-image":                     "B14 B15 D24 D48",
	"init-whole clients-foreign-node":                           "D50",
	"restore-race":                                              "D38",
	"expiry-outage disk-power":                                  "D29 D30",
	"expiry-outage backup":                                      "D51",
	"reads-unconfirmed":                                         "D52",
	"redis-paused-node":                                         "D53",
	"redis-multi":                                               "D8",
	"transactions transactions-power":                           "D57 D58 D59",
	"transactions-coordinator five-two-lost":                    "D57 D58 D59",
	"five-change":                                               "B8 D19 D22 D60",
	"five-two-lost":                                             "B9 D61",
	"five-reboots":                                              "B1 B14 B15 D24 D61 D62",
	"backup-bank backup-instants":                               "D37 D63",
	"reads-cached":                                              "B3 D3",
	"upgrade-new-calls":                                         "D40",
	"merges merges-power":                                       "D64",
	"log-only-hands-over log-only-power":                        "B1 B15 D65",
	"transactions-watch":                                        "D66 D67",
	"transactions-coordinator":                                  "D68",
	"backup-abandoned":                                          "D69",
	"five-zones":                                                "D23 D70",
	"log-far-behind":                                            "B4 D10",
	"moves-ready":                                               "D71",
	"zones-crowded":                                             "D23 D33 D54",
	"grow-figures":                                              "D56",
	"refusals-failover refusals-flapping":                       "B13 D10",
	"refusals-false":                                            "B13 D29 D52 D57 D58 D59",
	"refusals-upgrade":                                          "D40 D52",
	"refusals-instants":                                         "D37 D63",
	"refusals-watch":                                            "D66 D67",
	"refusals-merges":                                           "D64",
	"hogs-near hogs-far":                                        "D16 D46",
	"shelves-power":                                             "B1 B15 D37",
	"shelves-damage":                                            "D25",
	"shelves-full":                                              "D28",
	"volumes-missing":                                           "D55",
	"quiet":                                                     "B12 D23 D31",
}

// untried is what no scenario checks of a promise.
var untried = map[string]string{
	"B10": "thousands of large snapshots",
	"D3":  "MultiGet",
	"D4":  "MSET and DEL of several keys",
	"D22": "the refusal of a drain with three replicas",
	"D31": "one entry in ten minutes",
	"D36": "replicas that really differ",
	"D37": "S3",
	"D40": "builds that are too old to run beside this one",
	"D42": "a client that poses as a node",
	"D43": "browsers at the HTTP port",
	"D44": "renewed and revoked certificates",
	"D45": "symbolic links, and S3",
	"D46": "128 MiB, and floods past somaxconn",
	"D48": "a range's only voter after a recovery",
	"D51": "wrong wall clocks",
	"D52": "a clock that really freezes or is slewed",
	"D57": "RENAME, and transactions in pipelines",
	"D65": "five replicas, and a voter that has lost its data to damage",
	"D66": "expiry, and merges",
}

// signs says which promises a failure breaks, by the first pattern that matches it. "aims" stands for its scenario's, which
// is also what a failure breaks that matches none. "timely" stands for those of them that promise an answer in time.
var signs = []struct{ pattern, breaks string }{
	{`missed its aim|^doctored record|^the checks never said|^isolate:|^make a disk:|^boot a machine:|^the record: .*undecided`, ""},
	{`^the record: .*(not documented)`, "D2"},
	{`^the record: .*(not applied is visible|although refused)`, "D1 D2 aims"},
	{`out of its connection's order`, "D5"},
	{`^the record: `, "B2 B3 D1 D3 aims"},
	{`^WRONG ANSWER`, "B3 D3 aims"},
	{`^LOST`, "aims"},
	{`^a key stayed locked`, "D59"},
	{`the longest gap between writes|took no write for|gave no answer for`, "B4 D10 timely"},
	{`without a majority (were|was) not refused|a write was not refused|a refusal took`, "B5 D11"},
	{`^FALSE STATUS.*unavailable`, "D34"},
	{`^FALSE STATUS.*wait return|^wait returned in spite`, "D32 D33"},
	{`^FALSE STATUS`, "D32"},
	{`voters are replaced|declared dead`, "D21"},
	{`^even, but|^even: `, "B8 D19 D34"},
	{`^drover wait|no node is marked slow|every node is live`, "B8 D19"},
	{`in doubt, /readyz`, "D48"},
	{`/readyz`, "D35"},
	{`^replica ID`, "B7 D18"},
	{`exited by itself|did not exit|^verify: signal: killed`, "D47"},
	{`^verify: `, "D36 aims"},
	{`took \d+ MiB`, "D46"},
}

func aimsOf(scenario string) (ids []string) {
	for names, aimed := range aims {
		if slices.Contains(strings.Fields(names), scenario) {
			ids = append(ids, strings.Fields(aimed)...)
		}
	}
	return ids
}

// brokenBy returns the promises that one failure of a scenario breaks.
func brokenBy(scenario, failure string) []string {
	breaks := "aims"
	for _, sign := range signs {
		if regexp.MustCompile(sign.pattern).MatchString(failure) {
			breaks = sign.breaks
			break
		}
	}
	timely := slices.DeleteFunc(aimsOf(scenario), func(id string) bool {
		return !slices.Contains([]string{"B10", "B12", "D12", "D13", "D14", "D15", "D16", "D17", "D20"}, id)
	})
	return strings.Fields(strings.NewReplacer("aims", strings.Join(aimsOf(scenario), " "), "timely", strings.Join(timely, " ")).Replace(breaks))
}

// A verdict lists the scenarios that broke one promise, the open bugs that did, and the scenarios that checked it and passed.
type verdict struct{ broke, bugs, held []string }

// printVerdicts judges each promise by what the named scenarios have left under dir. A scenario that failed, or did not end, vouches for none.
func printVerdicts(w io.Writer, dir string, names []string) {
	verdicts := map[string]*verdict{}
	for _, id := range promises() {
		verdicts[id] = &verdict{}
	}
	add := func(list *[]string, name string) {
		if !slices.Contains(*list, name) {
			*list = append(*list, name)
		}
	}
	var idle []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		// What is missing counts as not run.
		report, _ := os.ReadFile(filepath.Join(dir, name, "report.txt"))
		timeline, _ := os.ReadFile(filepath.Join(dir, name, "timeline.txt"))
		judged := strings.HasPrefix(string(report), "ok ")
		if judged {
			ids := aimsOf(name)
			if strings.Contains(string(report), "planted ones caught") {
				ids = append(ids, strings.Fields(underLoad)...)
			}
			for _, id := range ids {
				add(&verdicts[id].held, name)
			}
		}
		for _, line := range regexp.MustCompile(`(?m)^\S+ +\S+s BROKEN: (.*)`).FindAllStringSubmatch(string(timeline), -1) {
			for _, id := range brokenBy(name, line[1]) {
				add(&verdicts[id].broke, name)
				judged = true
			}
		}
		for _, line := range regexp.MustCompile(`(?m)^\S+ +\S+s EXPECTED FAILURE \((\S+)\): (.*)`).FindAllStringSubmatch(string(timeline), -1) {
			for _, id := range brokenBy(name, line[2]) {
				add(&verdicts[id].bugs, line[1])
				judged = true
			}
		}
		if !judged {
			idle = append(idle, name)
		}
	}
	count := map[string]int{}
	for _, id := range promises() {
		word, by := verdicts[id].describe()
		if word == "held" && untried[id] != "" {
			by += " (not tried: " + untried[id] + ")"
		}
		count[word]++
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%-4s %-12s %s", id, word, by)))
	}
	fmt.Fprintf(w, "Of the promises, %d held, %d are broken, %d more are broken by open bugs, and %d were not checked.\n",
		count["held"], count["BROKEN"], count["open bug"], count["not checked"])
	if idle != nil {
		fmt.Fprintf(w, "These scenarios did not run, did not end, or missed their aim: %s\n", strings.Join(idle, ", "))
	}
}

func (v *verdict) describe() (word, by string) {
	switch {
	case v.broke != nil:
		return "BROKEN", strings.Join(v.broke, ", ")
	case v.bugs != nil:
		return "open bug", strings.Join(v.bugs, ", ")
	case len(v.held) > 4:
		return "held", fmt.Sprint(len(v.held), " scenarios")
	case v.held != nil:
		return "held", strings.Join(v.held, ", ")
	}
	return "not checked", ""
}
