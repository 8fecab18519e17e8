package dashboard

import (
	_ "embed"
	"html/template"
	"io"
)

// A Run is what the page of a finished run shows.
type Run struct {
	Title    string   `json:"title"`
	Subtitle string   `json:"subtitle"`
	Problems []string `json:"problems"`
	Figures  []Figure `json:"figures"`
	Text     string   `json:"text"` // The report as a terminal shows it.

	Seconds []int64 `json:"seconds"` // Unix times, in order.
	Spans   []Span  `json:"spans"`
	Charts  []Chart `json:"charts"`
}

// A Figure is one headline number.
type Figure struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// A Span is a stretch of Unix time that every chart shades.
type Span struct {
	Name string `json:"name"`
	From int64  `json:"from"`
	To   int64  `json:"to"`
}

// A Chart plots lines that share a unit.
type Chart struct {
	Title string `json:"title"`
	Unit  string `json:"unit"` // "ms", or empty for a count.
	Lines []Line `json:"lines"`
}

// A Line has a value for each of Run.Seconds, or nil where none is known.
type Line struct {
	Name   string     `json:"name"`
	Values []*float64 `json:"values"`
}

//go:embed run.html
var runPage string

// Write writes the run as one file that needs no other.
func (r Run) Write(w io.Writer) error {
	asset := func(name string) (string, error) {
		text, err := files.ReadFile("assets/" + name)
		return string(text), err
	}
	page, err := template.New("run").Funcs(template.FuncMap{
		"text":   asset,
		"style":  func(name string) (template.CSS, error) { text, err := asset(name); return template.CSS(text), err },
		"script": func(name string) (template.JS, error) { text, err := asset(name); return template.JS(text), err },
	}).Parse(runPage)
	if err != nil {
		return err
	}
	return page.Execute(w, r)
}
