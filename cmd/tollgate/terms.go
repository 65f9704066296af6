package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"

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
	File string `arg:"" help:"The validators' public keys, one a line, as a JSON array, in a CSV file with a heading, or as deposit_data.json."`
}

func (f validatorsFile) grant(ctx context.Context, group *termsCmd, digest config.Key32) error {
	validators, err := readValidators(f.File)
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
