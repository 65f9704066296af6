// Testblock gives a builder something to bid with on `tollgate devnet --scenario gloas --no-load`.
// It registers the scripted chain's proposers, waits for the next auction, writes
// a valid submission for it, and prints the secret key that signed it.
//
//	go run ./examples/testblock BEACON_URL RELAY_URL block.ssz
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// validators is how many the scripted chain has by default.
const validators = 64

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) != 3 {
		return errors.New("usage: testblock BEACON_URL RELAY_URL SUBMISSION.ssz")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	node, err := beacon.Connect(ctx, args[:1], slog.Default())
	if err != nil {
		return err
	}
	network := node.Network()
	if err := register(ctx, network, args[1]); err != nil {
		return err
	}
	attributes, err := nextAuction(ctx, node)
	if err != nil {
		return err
	}
	fork, err := network.ForkAt(attributes.Slot)
	if err != nil {
		return err
	}
	key := ethtest.Builder(0)
	bid := ethtest.NewBid(network, attributes, key, auction.Wei(1e16))
	fmt.Println(key.Hex())
	return os.WriteFile(args[2], bid.Submit(ethtest.NewBody(fork, 1, 20_000, 0)).SSZ(), 0o600)
}

func register(ctx context.Context, network *eth.Network, relay string) error {
	var batch []byte
	for i := range validators {
		batch = ethtest.Registration(network, i, time.Now()).Append(batch)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, relay+"/eth/v1/builder/validators", bytes.NewReader(batch))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		refusal, _ := io.ReadAll(response.Body)
		return fmt.Errorf("the relay refused the registrations: %s", refusal)
	}
	return nil
}

func nextAuction(ctx context.Context, node *beacon.Client) (*eth.Attributes, error) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var next *auction.Opening
	node.Follow(ctx, func(view auction.FeedView) {
		if last := len(view.Openings) - 1; last >= 0 {
			next = &view.Openings[last]
			found()
		}
	})
	if next == nil {
		return nil, errors.New("the beacon node announced no auction")
	}
	return eth.ParseAttributes(*next)
}
