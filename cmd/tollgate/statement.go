package main

import (
	"context"
	"os"

	"github.com/tollgate-relay/tollgate/internal/ops/books"
)

// rangeFlags are those of a command that prints a table for some days.
type rangeFlags struct {
	From   string `placeholder:"DAY|SLOT" help:"The first day, as 2027-01-26 in UTC, or the first slot."`
	To     string `placeholder:"DAY|SLOT" help:"The last day or slot."`
	Format string `default:"text" enum:"text,csv,json" help:"One of ${enum}."`
}

type statementCmd struct {
	rangeFlags
	By string `default:"day" enum:"day,slot,builder,member" help:"What each row is for: ${enum}."`
	adminFlags
}

func (c *statementCmd) Help() string {
	return "Ask any voter. With no range it covers all of the books, which end at the newest final epoch."
}

func (c *statementCmd) Run(ctx context.Context) error {
	return c.ask(func(admin string) error {
		return books.Print(ctx, books.Request{Admin: admin, From: c.From, To: c.To, By: c.By, Format: c.Format}, os.Stdout, os.Stderr)
	})
}
