// Package docs checks the project's pages.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	project = os.DirFS("..")

	link        = regexp.MustCompile(`\]\(([^):#\s]*)#?([^):\s]*)\)`) // which no URL matches
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
	issue       = regexp.MustCompile(`(?m)^- \[([A-Z]\d+)\]\(\.\./journal/bugs/`)
)

func anchors(page []byte) (all []string) {
	for _, match := range heading.FindAllSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(string(match[1])), ""), " ", "-"))
	}
	return all
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	var links int
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/dev/*.md", "journal/*.md", "journal/bugs/*.md", "experiments/*/*.md"} {
		pages, err := fs.Glob(project, pattern)
		require.NoError(t, err)
		for _, page := range pages {
			text, err := fs.ReadFile(project, page)
			require.NoError(t, err)
			for _, match := range link.FindAllStringSubmatch(string(text), -1) {
				target := page
				if match[1] != "" {
					target = path.Join(path.Dir(page), match[1])
				}
				links++
				if _, err := fs.Stat(project, target); assert.NoError(t, err, page) && match[2] != "" {
					text, _ := fs.ReadFile(project, target)
					assert.Contains(t, anchors(text), match[2], "%s links to %s", page, target)
				}
			}
		}
	}
	require.Positive(t, links)
}

func TestTheKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	ids := func(pattern string, text []byte) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return found
	}
	var marked []string
	require.NoError(t, fs.WalkDir(project, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(name, "_test.go") {
			var text []byte
			text, err = fs.ReadFile(project, name)
			marked = append(marked, ids(`knownbug\.Expect\([\w.]+, "(\w+)"`, text)...)
		}
		return err
	}))
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	require.NoError(t, err)
	slices.Sort(marked)
	require.ElementsMatch(t, slices.Compact(marked), ids(issue.String(), page))
}

// The README has no codes, so it accounts for the issues by section: "[Two limits](docs/known-issues.md#...)".
func TestTheReadmeCountsEveryKnownIssue(t *testing.T) {
	numbers := strings.Fields("no one two three four five six seven eight nine ten eleven twelve")
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	require.NoError(t, err)
	readme, err := fs.ReadFile(project, "README.md")
	require.NoError(t, err)

	listed, stated := map[string]string{}, map[string]string{}
	sections := heading.Split(string(page), -1)[1:]
	for i, anchor := range anchors(page) {
		if count := len(issue.FindAllString(sections[i], -1)); count > 0 {
			require.Less(t, count, len(numbers), "split the section %s", anchor)
			require.NotContains(t, listed, anchor)
			listed[anchor] = numbers[count]
		}
	}
	for _, match := range regexp.MustCompile(`\[(\w+) (?:bug|limit|trade-off)s?\]\(docs/known-issues\.md#([\w-]+)\)`).FindAllStringSubmatch(string(readme), -1) {
		require.NotContains(t, stated, match[2])
		stated[match[2]] = strings.ToLower(match[1])
	}
	require.NotEmpty(t, listed)
	require.Equal(t, listed, stated, "the README links to each section of known issues, and says how many it has")
}
