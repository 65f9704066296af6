package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

var (
	depositData = regexp.MustCompile(`^\s*\[\s*\{`)
	// keyHeading matches the names that explorers and staking tools give to the column.
	keyHeading = regexp.MustCompile(`(?i)^\s*(validator[ _-]?)?(pub(lic)?[ _-]?)?keys?\s*$`)
)

func readValidators(path string) ([]config.PublicKey, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return parseValidators(path, text)
}

func parseValidators(name, text string) (keys []config.PublicKey, err error) {
	if depositData.MatchString(text) {
		keys, err = parseDeposits(text)
	} else if table, column := keyColumn(text); table != nil {
		keys, err = parseColumn(table, column)
	} else {
		return parseList[config.PublicKey](name, text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s, %w", name, err)
	} else if len(keys) == 0 {
		return nil, fmt.Errorf("%s lists nothing", name)
	}
	return keys, nil
}

func parseDeposits(text string) ([]config.PublicKey, error) {
	var deposits []struct{ Pubkey string }
	if err := json.Unmarshal([]byte(text), &deposits); err != nil {
		return nil, fmt.Errorf("read as deposit data: %w", err)
	}
	keys := make([]config.PublicKey, len(deposits))
	for i, d := range deposits {
		if err := keys[i].UnmarshalText([]byte(d.Pubkey)); err != nil {
			return nil, fmt.Errorf("the pubkey of entry %d: %w", i+1, err)
		}
	}
	return keys, nil
}

// keyColumn returns a table that has been read as far as its heading, or nil if no heading names the keys.
func keyColumn(text string) (*csv.Reader, int) {
	text = strings.Join(linesOf(text), "\n")
	for _, comma := range ",;\t" {
		table := csv.NewReader(strings.NewReader(text))
		table.Comma, table.Comment, table.FieldsPerRecord = comma, '#', -1
		heading, _ := table.Read() // a line that is no CSV is no heading
		if column := slices.IndexFunc(heading, keyHeading.MatchString); column >= 0 {
			return table, column
		}
	}
	return nil, 0
}

func parseColumn(table *csv.Reader, column int) (keys []config.PublicKey, _ error) {
	for {
		row, err := table.Read()
		switch {
		case errors.Is(err, io.EOF):
			return keys, nil
		case err != nil:
			return nil, err
		case strings.TrimSpace(strings.Join(row, "")) == "":
			continue
		}
		var key config.PublicKey
		if line, _ := table.FieldPos(0); column >= len(row) {
			return nil, fmt.Errorf("line %d: it ends before the column of keys", line)
		} else if err := key.UnmarshalText([]byte(strings.TrimSpace(row[column]))); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		keys = append(keys, key)
	}
}
