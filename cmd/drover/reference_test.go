package main

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/drover-kv/drover/cmd/internal/cli"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

var update = flag.Bool("update", false, "write the pages of docs/reference")

// The commands are shared values, so they are given one root however often a test runs.
var program = cli.Complete(rootCommand())

func TestTheReferenceIsCurrent(t *testing.T) {
	for name, text := range map[string]string{"commands": commandsPage(), "settings": settingsPage(), "metrics": metricsPage(t)} {
		path := "../../docs/reference/" + name + ".md"
		text = "<!-- Generated from the code. CONTRIBUTING.md says how. -->\n" + text
		if *update {
			if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if fileText(t, path) != text {
			t.Errorf("%s is out of date: run `go test ./cmd/drover -run Reference -update`", path)
		}
	}
}

func TestTheManualHasEachAlert(t *testing.T) {
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(fileText(t, "../../deploy/alerts.yml"), -1)
	page := fileText(t, "../../docs/alerts.md")
	for _, alert := range alerts {
		if !strings.Contains(page, "\n### "+alert[1]+"\n") {
			t.Errorf("docs/alerts.md does not say what to do for %s", alert[1])
		}
	}
	if sections := strings.Count(page, "\n### "); sections != len(alerts) {
		t.Errorf("docs/alerts.md has %d alerts, and deploy/alerts.yml %d", sections, len(alerts))
	}
}

func fileText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func row(cells ...string) string {
	for i, cell := range cells {
		cells[i] = strings.ReplaceAll(cell, "|", `\|`)
	}
	return "| " + strings.Join(cells, " | ") + " |\n"
}

func tableHead(cells ...string) string {
	return "\n" + row(cells...) + strings.Repeat("|---", len(cells)) + "|\n"
}

func commandsPage() string {
	status, _, _ := program.Find([]string{"status"})
	shared := flagRow(status.Flag("addr")) + flagRow(status.Flag("certs"))
	return "# Commands\n\n`drover COMMAND --help` prints the same text. A flag that is not given is read from the environment: `--addr` from `DROVER_ADDR`, and so on.\n" +
		"A command exits with 0 on success. Otherwise it prints one line that says what to do. All that talk to a cluster take these flags:\n" +
		tableHead("Flag", "Default", "Meaning") + shared + commandSections(program, shared)
}

func commandSections(parent *cobra.Command, shared string) (text string) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		text += fmt.Sprintf("\n## %s\n%s.\n\n```\n%s\n", cmd.CommandPath(), cmd.Short, strings.TrimSuffix(cmd.UseLine(), " [flags]"))
		if cmd.Long != "" {
			text += "\n" + cmd.Long + "\n"
		}
		if cmd.Example != "" {
			text += "\nExamples:\n" + cmd.Example + "\n"
		}
		text += "```\n"
		var rows string
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if line := flagRow(f); !f.Hidden && !strings.Contains(shared, line) {
				rows += line
			}
		})
		if rows != "" {
			text += tableHead("Flag", "Default", "Meaning") + rows
		}
		text += commandSections(cmd, shared)
	}
	return text
}

func flagRow(f *pflag.Flag) string {
	operand, usage := pflag.UnquoteUsage(f)
	standard := "`" + f.DefValue + "`"
	switch {
	case f.Name == "memory": // It follows the machine, which the page must not.
		standard = "[by the machine](../operating.md#size)"
	case slices.Contains([]string{"", "[]", "0", "0s", "false"}, f.DefValue):
		standard = ""
	}
	return row("`"+strings.TrimSpace("--"+f.Name+" "+operand)+"`", standard, usage)
}

func settingsPage() string {
	text := "# Settings\n\nA setting holds for the whole cluster. `drover set` lists them, and `drover set NAME VALUE` changes one, with no restart.\n" +
		tableHead("Setting", "Default", "Meaning")
	for _, s := range new(membership.List).ListSettings() {
		text += row("`"+s.Name+"`", "`"+s.Default+"`", s.Help)
	}
	return text
}

// metricsPage reads the source, since no one scrape has every metric: some need certificates, the planner or a move.
func metricsPage(t *testing.T) string {
	rows := map[string]string{}
	paths, _ := filepath.Glob("../../internal/server/node/*.go")
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source := fileText(t, path)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		addMetrics(rows, file)
		for _, name := range regexp.MustCompile(`"(drover_\w+)"`).FindAllStringSubmatch(source, -1) {
			if rows[name[1]] == "" {
				t.Errorf("%s: found no call with the name %s and then its help", path, name[1])
			}
		}
	}
	text := "# Metrics\n\nEach node serves these at `/metrics` on its `--http` port, beside Go's and the process's own. Scrape every node: only the planner has `drover_cluster_*`,\n" +
		"and any node may be the planner. [Alerts](../alerts.md) says what to do about them.\n" + tableHead("Metric", "Type", "Meaning")
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		text += rows[name]
	}
	return text
}

// addMetrics finds the calls whose strings are a metric's name, its help and then its labels.
func addMetrics(rows map[string]string, file *ast.File) {
	constants := map[string]ast.Expr{}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ValueSpec:
			for i, value := range node.Values {
				constants[node.Names[i].Name] = value
			}
		case *ast.CallExpr:
			callee, words := fmt.Sprint(node.Fun), stringsIn(constants, node.Args...)
			if len(words) < 2 || (callee != "report" && !strings.HasPrefix(words[0], "drover_")) {
				continue
			}
			name, labels, kind := "drover_"+strings.TrimPrefix(words[0], "drover_"), "", "gauge"
			if len(words) > 2 {
				labels = "{" + strings.Join(words[2:], ", ") + "}"
			}
			if strings.HasSuffix(name, "_total") {
				kind = "counter"
			} else if callee == "newTiming" {
				kind = "histogram"
			}
			rows[name] = row("`"+name+labels+"`", kind, words[1])
		}
	}
}

// stringsIn gives a struct's values, and a map's keys.
func stringsIn(constants map[string]ast.Expr, exprs ...ast.Expr) (words []string) {
	for _, expr := range exprs {
		switch expr := expr.(type) {
		case *ast.BasicLit:
			if word, err := strconv.Unquote(expr.Value); err == nil {
				words = append(words, word)
			}
		case *ast.Ident:
			if literal, ok := constants[expr.Name].(*ast.BasicLit); ok {
				words = append(words, stringsIn(constants, literal)...)
			}
		case *ast.CompositeLit:
			words = append(words, stringsIn(constants, expr.Elts...)...)
		case *ast.KeyValueExpr:
			if _, field := expr.Key.(*ast.Ident); field {
				words = append(words, stringsIn(constants, expr.Value)...)
			} else {
				words = append(words, stringsIn(constants, expr.Key)...)
			}
		}
	}
	return words
}
