package main

import (
	"context"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type actsCmd struct{ reportFlags }

func (c *actsCmd) Help() string {
	return "Lists each command about builders, collateral, terms, the stake or the roster, with the member's relay. " +
		"A command is noted before it runs, so one that failed is listed too."
}

func (c *actsCmd) Run(ctx context.Context) error {
	var acts status.Acts
	if err := c.show(ctx, "/acts", &acts); err != nil || acts.Doubt == "" {
		return err
	}
	return errors.New("this relay may lack some: ask another")
}
