package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/fairness"
)

type auditProposerCmd struct {
	validatorsFile
	Relay  string `required:"" placeholder:"URL" help:"Any relay of the network."`
	Beacon string `required:"" placeholder:"URL" help:"A beacon node of your own, which says whose each slot was."`
	rangeFlags
}

func (c *auditProposerCmd) Help() string {
	return "It reads only the public data API. With no --from it covers one day. It exits with 1 if any slot fell short."
}

func (c *auditProposerCmd) Run(ctx context.Context) error {
	keys, err := readValidators(c.File)
	if err != nil {
		return err
	}
	connecting, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	chain, err := beacon.Connect(connecting, []string{c.Beacon}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	audit := fairness.Audit{Chain: chain, Relay: c.Relay, From: c.From, To: c.To}
	for _, key := range keys {
		audit.Validators = append(audit.Validators, auction.PublicKey(key))
	}
	return audit.Print(ctx, c.Format, os.Stdout, os.Stderr)
}
