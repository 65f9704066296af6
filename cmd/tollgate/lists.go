package main

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/tollgate-relay/tollgate/internal/base/textfile"
)

type parsable[T any] interface {
	*T
	encoding.TextUnmarshaler
}

func readList[T any, P parsable[T]](path string) ([]T, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parseList[T, P](path, text)
}

// parseList reads hex values between any spaces, commas, semicolons, quotes and brackets. A # starts a comment.
func parseList[T any, P parsable[T]](name, text string) (list []T, _ error) {
	unclosed := 0
	isGap := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;'\"[]\ufeff", r) }
	for i, line := range textfile.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		unclosed += strings.Count(line, "[") - strings.Count(line, "]")
		for word := range strings.FieldsFuncSeq(line, isGap) {
			var value T
			if err := P(&value).UnmarshalText([]byte(word)); err != nil {
				return nil, fmt.Errorf("%s, line %d: %.12q: %w", name, i+1, word, cmp.Or(strayText(word), err))
			}
			list = append(list, value)
		}
	}
	if unclosed != 0 {
		return nil, fmt.Errorf("%s has a bracket with no match: it may have been cut short", name)
	}
	if len(list) == 0 {
		return nil, fmt.Errorf("%s lists nothing", name)
	}
	return list, nil
}

// strayText explains a word that was pasted along with a list, and was never meant as a value.
func strayText(word string) error {
	switch {
	case strings.HasPrefix(word, "```"):
		return errors.New("delete this code fence")
	case strings.HasPrefix(word, "//"), strings.HasPrefix(word, "/*"):
		return errors.New("begin a comment with #")
	case len(word) < 32 && !strings.HasPrefix(word, "0x"):
		return errors.New("a list has only hex values: delete any heading or other column")
	}
	return nil
}
