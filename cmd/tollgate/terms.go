package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
)

// validatorsPerCommand keeps each request well within a relay's limits of size and time.
const validatorsPerCommand = 2000

type termsCmd struct {
	Config string `default:"tollgate.toml" help:"The config file of any running relay." placeholder:"FILE"`

	Issue     termsIssueCmd     `cmd:"" help:"Print a new token that may set some validators' terms, in place of any that they had."`
	Revoke    termsRevokeCmd    `cmd:"" help:"Leave some validators with no token. Their terms stay."`
	Addresses termsAddressesCmd `cmd:"" help:"Replace the list of addresses that proposers may ask blocks to avoid."`
}

type validatorsFile struct {
	File string `arg:"" help:"The validators' public keys, one a line or as a JSON array."`
}

func (f validatorsFile) grant(ctx context.Context, group *termsCmd, digest config.Key32) error {
	validators, err := readList[config.PublicKey](f.File)
	if err != nil {
		return err
	}
	done := 0
	for some := range slices.Chunk(validators, validatorsPerCommand) {
		if err := status.Change(ctx, group.Config, "/terms/token", status.TokenCommand{Validators: some, Digest: digest}, new(struct{})); err != nil {
			return fmt.Errorf("%w\nThe change is confirmed for %d of %d validators, and others may have lost their token: run the command again", err, done, len(validators))
		}
		done += len(some)
	}
	fmt.Fprintf(os.Stderr, "A quorum has stored the change. Validators: %d.\n", done)
	return nil
}

type termsIssueCmd struct{ validatorsFile }

func (c *termsIssueCmd) Run(ctx context.Context, group *termsCmd) error {
	token := rand.Text()
	if err := c.grant(ctx, group, config.Key32(preferences.TokenDigest(token))); err != nil {
		return err
	}
	_, err := fmt.Println(token)
	return err
}

type termsRevokeCmd struct{ validatorsFile }

func (c *termsRevokeCmd) Run(ctx context.Context, group *termsCmd) error {
	return c.grant(ctx, group, config.Key32{})
}

type termsAddressesCmd struct {
	File string `arg:"" help:"The addresses, one a line or as a JSON array."`
}

func (c *termsAddressesCmd) Run(ctx context.Context, group *termsCmd) error {
	addresses, err := readList[config.Address](c.File)
	if err != nil {
		return err
	} else if len(addresses) > preferences.MaxAddresses {
		return fmt.Errorf("%s has %d addresses, over the limit of %d", c.File, len(addresses), preferences.MaxAddresses)
	}
	var count int
	if err := status.Change(ctx, group.Config, "/terms/addresses", addresses, &count); err != nil {
		return err
	}
	fmt.Printf("A quorum has stored the list, which binds from the third slot after this one. Addresses: %d.\n", count)
	return nil
}

type parsable[T any] interface {
	*T
	encoding.TextUnmarshaler
}

func readList[T any, P parsable[T]](path string) ([]T, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(encodings.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return nil, err
	}
	return parseList[T, P](path, string(text))
}

// parseList reads hex values between any spaces, commas, semicolons, quotes and brackets. A # starts a comment.
func parseList[T any, P parsable[T]](name, text string) (list []T, _ error) {
	unclosed := 0
	isGap := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(",;'\"[]\ufeff", r) }
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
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
