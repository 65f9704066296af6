package wire

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

var release = flag.Bool("release", false, "pin the newest level, unless it is pinned")

func TestNoReleasedLevelChanges(t *testing.T) {
	var relay []string
	for _, part := range []string{"chain", "core", "ingest", "ops", "payload", "peer", "records", "relay", "serve"} {
		relay = append(relay, internal+part+"/...")
	}
	for at := level.Supported().Oldest; at <= level.Newest; at++ {
		file := fmt.Sprintf("testdata/level-%d.txt", at)
		pinned, err := os.ReadFile(file)
		unreleased := os.IsNotExist(err) && at == level.Newest
		if unreleased && !*release {
			t.Skipf("level %d is not released", at)
		}
		lines, err := Layouts(at, nil, relay...)
		require.NoError(t, err)
		if text := strings.Join(lines, "\n") + "\n"; unreleased {
			require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		} else {
			require.Equal(t, string(pinned), text, "put the change behind a new level: see docs/dev/membership.md")
		}
	}
}

// A relay resumes from the checkpoint of the release before, whatever levels the two have.
func TestStoredLayoutsOnlyGrowAtTheEnd(t *testing.T) {
	pinned, err := os.ReadFile("testdata/stored.txt")
	require.NoError(t, err)
	lines, err := Layouts(level.Newest, nil, internal+"records/datadir")
	require.NoError(t, err)
	present := fieldsOf(strings.Join(lines, "\n"))
	for _, field := range fieldsOf(string(pinned)) {
		assert.True(t, slices.Contains(present, field), "a checkpoint's field was moved, retyped or removed: %s", field)
	}
}

// fieldsOf names each field of some layouts by its place, name and type, after those of the fields around it.
func fieldsOf(layouts string) (fields []string) {
	var around []string
	for _, match := range regexp.MustCompile(`([^{};\n]*)([{};])`).FindAllStringSubmatch(layouts, -1) {
		text, mark := strings.TrimSpace(match[1]), match[2]
		if mark == "{" {
			around = append(around, text)
		} else if text != "" {
			fields = append(fields, strings.Join(around, " / ")+" / "+text)
		}
		if mark == "}" {
			around = around[:len(around)-1]
		}
	}
	return fields
}

func TestAFieldIsKnownByItsPlace(t *testing.T) {
	require.Equal(t, []string{"a / 1 B [] / 1 C int", "a / 2 D bool"}, fieldsOf("a {1 B []{1 C int}; 2 D bool}"))
}

func TestOnlyWhatALaterLevelAddsLeavesALevelAsItWas(t *testing.T) {
	path, err := filepath.Abs("testdata/sample/sample.go")
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	before, err := Layouts(6, nil, "./testdata/sample")
	require.NoError(t, err)

	for name, c := range map[string]struct {
		old, edited string
		same        bool
	}{
		"a later field":       {"To uint64", "To uint64; Step int `level:\"7\"`", true},
		"a later message":     {"&vote{})", "&vote{}, &echo{})\ntype echo struct{ _ struct{} `level:\"7\"`; Of span }", true},
		"an untagged field":   {"To uint64", "To uint64; Step int", false},
		"an untagged message": {"&vote{})", "&vote{}, &note{})", false},
		"a later field first": {"From, To", "Step int `level:\"7\"`; From, To", false},
		"fields swapped":      {"From, To", "To, From", false},
		"a note retyped":      {"Text string", "Text int", false},
		"a reply retyped":     {"Known bool", "Known int", false},
		"a procedure renamed": {`"ask"`, `"tell"`, false},
	} {
		require.Contains(t, string(source), c.old)
		after, err := Layouts(6, map[string][]byte{path: []byte(strings.Replace(string(source), c.old, c.edited, 1))}, "./testdata/sample")
		require.NoError(t, err, name)
		assert.Equal(t, c.same, slices.Equal(before, after), name)
	}
}
