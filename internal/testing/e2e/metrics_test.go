package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
)

const (
	alertsFile  = "../../../deploy/alerts.yml"
	grafanaFile = "../../../deploy/grafana.json"
)

// scrapeAll returns the metrics of each node, once one of them has the cluster's.
func (s secured) scrapeAll(t *testing.T) (scrapes []string) {
	eventually(t, func() error {
		scrapes = nil
		for _, n := range s.Nodes() {
			resp, err := n.Get(testContext(t), "/metrics")
			check(t, err)
			body, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			check(t, err)
			scrapes = append(scrapes, string(body))
		}
		if all := strings.Join(scrapes, ""); !strings.Contains(all, "\ndrover_cluster_ranges ") || !strings.Contains(all, "\ndrover_replicas ") {
			return fmt.Errorf("the scrapes lack the cluster's metrics or a store's:\n%s", all)
		}
		return nil
	})
	return scrapes
}

// lintMetrics uses the linter that is behind `promtool check metrics`.
func (s secured) lintMetrics(t *testing.T) {
	for _, scrape := range s.scrapeAll(t) {
		problems, err := promlint.New(strings.NewReader(scrape)).Lint()
		check(t, err)
		for _, p := range problems {
			t.Errorf("%s: %s", p.Metric, p.Text)
		}
	}
}

// deployedNames fails if an alert or a Grafana panel names a metric that no node has. Such an
// alert would never fire, and no one would notice.
func (s secured) deployedNames(t *testing.T) {
	scraped := strings.Join(s.scrapeAll(t), "")
	for _, file := range []string{alertsFile, grafanaFile} {
		text, err := os.ReadFile(file)
		check(t, err)
		for _, name := range regexp.MustCompile(`(drover|process)_\w*[a-z]\b`).FindAllString(string(text), -1) {
			if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(scraped) {
				t.Errorf("%s names %s, which no node has", file, name)
			}
		}
	}
}

func TestDeployedQueriesParse(t *testing.T) {
	text, err := os.ReadFile(grafanaFile)
	check(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(text, &dashboard))
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("needs promtool")
	}
	// promtool parses only rule files, so each panel's query becomes a rule.
	rules := "groups:\n- name: grafana\n  rules:\n"
	variables := strings.NewReplacer("$job", "drover", "$instance", ".*", "$__rate_interval", "1m")
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d_%d, expr: %q}\n", i, j, variables.Replace(target.Expr))
		}
	}
	rulesFile := filepath.Join(t.TempDir(), "grafana.yml")
	check(t, os.WriteFile(rulesFile, []byte(rules), 0o600))
	if out, err := exec.CommandContext(testContext(t), promtool, "check", "rules", alertsFile, rulesFile).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
