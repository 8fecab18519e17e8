package certs

import (
	"os"
	"path/filepath"
	"testing"
)

func prepend(t *testing.T, dir, name, text string) {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, append([]byte(text), must(os.ReadFile(path))...), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAPasswordThatIsCommentedOutIsRefused(t *testing.T) {
	for prefix, want := range map[string]Role{"": Admin, "\uFEFF": Admin, "#": "", " #": "", "# ": "", "\uFEFF#": "", ";": "", "//": ""} {
		ca := must(NewAuthority(t.TempDir()))
		dir := must(ca.Issue("n", Node, nil, Lifetime))
		password := must(ca.SetPassword("shop", Admin))
		prepend(t, dir, passwordsFile, prefix)
		for _, user := range []string{"shop", anyUser} {
			if got := must(Open(dir, nil)).Login(user, password).Role; got != want {
				t.Errorf("after %q, %s gets %q", prefix, user, got)
			}
		}
	}
}

func TestByteOrderMarksAreIgnored(t *testing.T) {
	ca, other := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	dir := must(ca.Issue("n", Node, nil, Lifetime))
	for _, a := range []*Authority{ca, other} {
		must(a.Issue("stolen", Admin, nil, Lifetime))
		must(a.Revoke("stolen"))
	}
	prepend(t, dir, revokedFile, "\uFEFF"+string(must(os.ReadFile(filepath.Join(other.dir, revokedFile))))+"\uFEFF")
	if lists, err := readLists(dir); len(lists) != 2 || err != nil {
		t.Errorf("%d of 2 lists: %v", len(lists), err)
	}
	for _, name := range []string{caFile, certFile, keyFile} {
		prepend(t, dir, name, "\uFEFF")
		if _, err := Open(dir, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAMarkIsIgnoredInAFileThatIsNotAllUTF8(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	dir := must(ca.Issue("n", Node, nil, Lifetime))
	password := must(ca.SetPassword("shop", Admin))
	for _, name := range []string{passwordsFile, caFile} {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte("\uFEFF"+string(must(os.ReadFile(path)))+"# caf\xe9\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		keys, err := Open(dir, nil)
		if err != nil || keys.Login("shop", password).Role != Admin {
			t.Fatalf("with such a %s, the first account cannot log in: %v", name, err)
		}
	}
}
