package tomlfile

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// lineOf finds the line that sets a dotted key or, failing that, the nearest
// table around it. It returns 0 if the document has neither.
func lineOf(text []byte, key string) int {
	lines := keyLines(text)
	for _, scope := range scopes(key) {
		if line, ok := lines[strings.ToLower(scope)]; ok {
			return line
		}
	}
	return 0
}

// lineOfError places an error that the decoder gave no position for, by finding
// how much of the document it takes to cause it.
func lineOfError(text []byte, into any, want error) int {
	line, end := 0, 0
	for content := range bytes.Lines(text) {
		line, end = line+1, end+len(content)
		blank := reflect.New(reflect.TypeOf(into).Elem()).Interface()
		if err := toml.Unmarshal(text[:end], blank); err != nil && err.Error() == want.Error() {
			return line
		}
	}
	return 0
}

// runeAt returns the character at a position that the decoder gave, or 0.
func runeAt(text []byte, line, column int) rune {
	lines := bytes.Split(text, []byte("\n"))
	if line < 1 || line > len(lines) || column < 1 || column > len(lines[line-1]) {
		return 0
	}
	r, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return r
}

// scopes turns "a.b.c" into "a.b.c", "a.b" and "a".
func scopes(key string) (keys []string) {
	for parts := strings.Split(key, "."); len(parts) > 0; parts = parts[:len(parts)-1] {
		keys = append(keys, strings.Join(parts, "."))
	}
	return keys
}

func keyLines(text []byte) map[string]int {
	var (
		parser  unstable.Parser
		table   string
		lines   = map[string]int{}
		entries = map[string]int{}
	)
	parser.Reset(text)
	for parser.NextExpression() {
		node := parser.Expression()
		key, line := keyOf(&parser, node)
		switch node.Kind {
		case unstable.ArrayTable:
			index := entries[key]
			entries[key]++
			key += "." + strconv.Itoa(index)
			table = key + "."
		case unstable.Table:
			table = key + "."
		default:
			key = table + key
		}
		lines[key] = line
		for _, scope := range scopes(key) {
			lines[scope] = cmp.Or(lines[scope], line)
		}
	}
	return lines
}

func keyOf(parser *unstable.Parser, node *unstable.Node) (key string, line int) {
	var parts []string
	for it := node.Key(); it.Next(); {
		parts = append(parts, string(it.Node().Data))
		line = parser.Shape(it.Node().Raw).Start.Line
	}
	return strings.ToLower(strings.Join(parts, ".")), line // the decoder ignores case
}

func withoutIndexes(key string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(key, "."), func(part string) bool {
		_, err := strconv.Atoi(part)
		return err == nil
	}), ".")
}
