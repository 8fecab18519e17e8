package identity

import "time"

// logFindingsFile lies among the store's files, and so is set aside with them.
const logFindingsFile = "log.findings"

// LogFindings says how often a store has found a file of its Raft log damaged, and when it last did.
type LogFindings struct {
	Count  int       `json:"count"`
	Latest time.Time `json:"latest"`
}

// LogFindings returns the sum of all that was added. It is for operators, so a file that
// cannot be read counts as empty.
func (d *Dir) LogFindings() (saved LogFindings) {
	if readFile(d.PartPath(logFindingsFile), &saved) != nil {
		return LogFindings{}
	}
	return saved
}

// AddLogFindings durably adds newer findings to the saved ones. Calls must not overlap.
func (d *Dir) AddLogFindings(found LogFindings) error {
	found.Count += d.LogFindings().Count
	return writeFile(d.PartPath(logFindingsFile), found)
}
