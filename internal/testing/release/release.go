// Package release builds the programs of an earlier version, from the repository's history.
// CHANGELOG.md gives each version's commit.
package release

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/drover-kv/drover/internal/base/version"
)

// ErrNoSource means that the working directory is not in a clone that has the version's commit, or
// that the modules which that commit requires cannot be fetched.
var ErrNoSource = errors.New("building an earlier version takes a full clone of Drover, and that version's Go modules")

// A Source is a version's number, or else the hash of a commit.
type Source string

// Of returns the Source of a release.
func Of(v version.Version) Source { return Source(v.String()) }

// Build builds a program, drover or drover-lab, from source v into dir, and returns its path.
func Build(ctx context.Context, v Source, program, dir string) (string, error) {
	root, commit, err := find(ctx, v)
	if err != nil {
		return "", err
	}
	source, err := os.MkdirTemp("", "drover-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	path, err := filepath.Abs(filepath.Join(dir, program+"-"+string(v)))
	if err != nil {
		return "", err
	}
	for _, step := range [][]string{
		{"git", "-C", root, "archive", "--output", filepath.Join(source, "source.tar"), commit},
		{"tar", "-C", source, "-xf", filepath.Join(source, "source.tar")},
	} {
		if _, err := run(ctx, step...); err != nil {
			return "", fmt.Errorf("unpack version %v: %w", v, err)
		}
	}
	if _, err := run(ctx, "go", "list", "-C", source, "-buildvcs=false", "-deps", "./cmd/"+program); err != nil {
		return "", fmt.Errorf("%w (%v)", ErrNoSource, err)
	}
	if _, err := run(ctx, "go", "build", "-C", source, "-buildvcs=false", "-o", path, "./cmd/"+program); err != nil {
		return "", fmt.Errorf("build %s %v: %w", program, v, err)
	}
	return path, nil
}

// find returns the root of the clone, and the commit of v.
func find(ctx context.Context, v Source) (root, commit string, err error) {
	root, err = run(ctx, "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return "", "", fmt.Errorf("%w (%v)", ErrNoSource, err)
	}
	changelog, err := os.ReadFile(filepath.Join(root, "CHANGELOG.md"))
	if err != nil {
		return "", "", fmt.Errorf("%w (%v)", ErrNoSource, err)
	}
	heading := regexp.MustCompile(`(?m)^## ` + regexp.QuoteMeta(string(v)) + "\\s+Commit `([0-9a-f]{40})`")
	commit = string(v)
	if match := heading.FindSubmatch(changelog); match != nil {
		commit = string(match[1])
	} else if strings.Contains(commit, ".") {
		return "", "", fmt.Errorf("CHANGELOG.md gives no commit for version %v", v)
	}
	if _, err := run(ctx, "git", "-C", root, "cat-file", "-e", commit); err != nil {
		return "", "", fmt.Errorf("%w (it lacks commit %s)", ErrNoSource, commit)
	}
	return root, commit, nil
}

func run(ctx context.Context, command ...string) (string, error) {
	out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	text := strings.TrimSpace(string(out))
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command[0], err, text)
	}
	return text, nil
}
