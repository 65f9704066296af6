package main

import (
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/base/textfile"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

var (
	depositData = regexp.MustCompile(`^\s*\[\s*\{`)
	// keyHeading matches the names that explorers and staking tools give to the column.
	keyHeading = regexp.MustCompile(`(?i)^\s*(validator[ _-]?)?(pub(lic)?[ _-]?)?keys?\s*$`)
	anyKey     = regexp.MustCompile(`[[:xdigit:]]{80}`)
	// hashHeading is the start of a heading whose first column numbers the rows.
	hashHeading    = regexp.MustCompile(`^#[,;\t]`)
	keyInLaterCell = regexp.MustCompile(`[,;\t][ "]*(0x)?[[:xdigit:]]{80}`)
)

// titleLines is how many may stand above a heading.
const titleLines = 10

// validatorKey is a BLS key, or from Izar on a post-quantum one, which relays pad to the same size.
type validatorKey config.PublicKey

func (k *validatorKey) UnmarshalText(text []byte) error {
	if short, err := hex.DecodeString(strings.TrimPrefix(string(text), "0x")); err == nil && len(short) == len(xmss.PublicKey{}) {
		*k = validatorKey(eth.PQKey(xmss.PublicKey(short)))
		return nil
	}
	return (*config.PublicKey)(k).UnmarshalText(text)
}

func readValidators(path string) ([]config.PublicKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parseValidators(path, text)
}

func parseValidators(name, text string) (keys []config.PublicKey, err error) {
	var read []validatorKey
	rows, doubtful := uncommented(text)
	if depositData.MatchString(text) {
		read, err = parseDeposits(text)
	} else if table, column := keyColumn(rows); table != nil && doubtful > 0 {
		err = fmt.Errorf("line %d: it starts with #, and has a key: put its first cell in quotes to keep that validator, or delete the line", doubtful)
	} else if table != nil {
		read, err = parseColumn(table, column)
	} else if read, err = parseList[validatorKey](name, text); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%s, %w", name, err)
	} else if len(read) == 0 {
		return nil, fmt.Errorf("%s lists nothing", name)
	}
	for _, key := range read {
		keys = append(keys, config.PublicKey(key))
	}
	return keys, nil
}

func parseDeposits(text string) ([]validatorKey, error) {
	var deposits []struct{ Pubkey string }
	if err := json.Unmarshal([]byte(text), &deposits); err != nil {
		return nil, fmt.Errorf("read as deposit data: %w", err)
	}
	keys := make([]validatorKey, len(deposits))
	for i, d := range deposits {
		if err := keys[i].UnmarshalText([]byte(d.Pubkey)); err != nil {
			return nil, fmt.Errorf("the pubkey of entry %d: %w", i+1, err)
		}
	}
	return keys, nil
}

// uncommented blanks a table's comments. Doubtful is the first that may be a row, such as that of a node named #1.
func uncommented(text string) (rows string, doubtful int) {
	lines := textfile.Lines(text)
	for i, line := range lines {
		if !strings.HasPrefix(line, "#") || hashHeading.MatchString(line) {
			continue
		}
		if lines[i] = ""; doubtful == 0 && keyInLaterCell.MatchString(line) {
			doubtful = i + 1
		}
	}
	return strings.Join(lines, "\n"), doubtful
}

// keyColumn returns a table that has been read as far as its heading, or nil if no heading names the keys.
func keyColumn(text string) (*csv.Reader, int) {
	for _, comma := range ",;\t" {
		table := csv.NewReader(strings.NewReader(text))
		table.Comma, table.FieldsPerRecord = comma, -1
		for range titleLines + 1 {
			heading, err := table.Read()
			if err != nil || slices.ContainsFunc(heading, anyKey.MatchString) { // no key may be passed over as a title
				break
			} else if column := slices.IndexFunc(heading, keyHeading.MatchString); column >= 0 {
				return table, column
			}
		}
	}
	return nil, 0
}

func parseColumn(table *csv.Reader, column int) (keys []validatorKey, _ error) {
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
		var key validatorKey
		if line, _ := table.FieldPos(0); column >= len(row) {
			return nil, fmt.Errorf("line %d: it ends before the column of keys", line)
		} else if err := key.UnmarshalText([]byte(strings.TrimSpace(row[column]))); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		keys = append(keys, key)
	}
}
