// Builder submits SSZ-encoded blocks to a relay over the streaming API, prints
// each answer and the top bid, and reads back the bids that were saved.
//
//	BUILDER_KEY=0x... go run ./examples/builder https://0xRELAYKEY@relay.example block.ssz...
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) < 2 {
		return errors.New("usage: BUILDER_KEY=0x... builder RELAY_URL SUBMISSION.ssz [MORE.ssz]")
	}
	key, err := builder.ParseSecretKey(os.Getenv("BUILDER_KEY"))
	if err != nil {
		return fmt.Errorf("BUILDER_KEY: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	dialer := builder.Dialer{OnTopBid: func(top builder.TopBid) {
		fmt.Printf("slot %d: the top bid is %s wei\n", top.Slot, top.Value)
	}}
	client, err := dialer.Dial(ctx, args[0], key)
	if err != nil {
		return err
	}
	defer client.Close()

	for _, path := range args[1:] {
		if err := submit(ctx, client, path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func submit(ctx context.Context, client *builder.Client, path string) error {
	submission, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	answer, err := client.Submit(ctx, submission)
	if err != nil {
		return err
	}
	fmt.Printf("%s: %s %s\n", path, answer.Code, answer.Detail)
	if answer.Code != builder.Saved {
		return nil
	}

	trace, err := builder.TraceOf(submission)
	if err != nil {
		return err
	}
	saved, err := client.SavedBid(ctx, trace.Slot(), trace.BlockHash())
	if err != nil {
		return err
	}
	fmt.Printf("%s: read back %d bytes\n", path, len(saved))
	return nil
}
