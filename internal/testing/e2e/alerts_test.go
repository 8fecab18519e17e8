package e2e

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
)

// alerts fails if an example rule names a metric that no node has: such a rule
// would never fire, and no one would notice.
func (s secured) alerts(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	check(t, err)
	eventually(t, func() error {
		var scraped strings.Builder
		for _, n := range s.Nodes() {
			resp, err := n.Get(testContext(t), "/metrics")
			check(t, err)
			_, err = io.Copy(&scraped, resp.Body)
			resp.Body.Close()
			check(t, err)
		}
		for _, name := range regexp.MustCompile(`drover_\w*[a-z]\b`).FindAllString(string(rules), -1) {
			if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(scraped.String()) {
				return fmt.Errorf("no node has %s", name)
			}
		}
		return nil
	})
}
