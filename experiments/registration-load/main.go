// Registration-load times batches of test validators' registrations at a running relay.
//
//	go run ./experiments/registration-load -beacon URL -relay URL -count 10000 -passes 3
//
// The first pass is new to the relay and the later ones are unchanged. The chain
// must be a scripted one with at least first+count validators.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

var (
	beaconURL = flag.String("beacon", "", "URL of the scripted chain")
	relayURL  = flag.String("relay", "", "URL of the relay")
	first     = flag.Int("first", 0, "index of the first validator")
	count     = flag.Int("count", 10_000, "number of validators")
	batchSize = flag.Int("batch", 10_000, "registrations in one request")
	passes    = flag.Int("passes", 1, "times to send them all")
	asJSON    = flag.Bool("json", false, "send JSON, not SSZ")
	inBurst   = flag.Bool("in-burst", false, "start each pass as a slot starts")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	node, err := beacon.Connect(ctx, []string{*beaconURL}, slog.Default())
	if err != nil {
		return err
	}
	network := node.Network()
	all := sign(network)
	for pass := range *passes {
		for batch := range slices.Chunk(all, *batchSize) {
			body, mediaType, err := encode(batch)
			if err != nil {
				return err
			}
			if *inBurst {
				time.Sleep(time.Until(network.SlotStart(network.SlotAt(time.Now()) + 1)))
			}
			start := time.Now()
			if err := post(ctx, body, mediaType); err != nil {
				return err
			}
			fmt.Printf("pass %d: %d in %.1f ms\n", pass+1, len(batch), time.Since(start).Seconds()*1000)
		}
	}
	return nil
}

func sign(network *eth.Network) []eth.Registration {
	all := make([]eth.Registration, *count)
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		signers.Go(func() error {
			all[i] = ethtest.Registration(network, *first+i, network.GenesisTime)
			return nil
		})
	}
	_ = signers.Wait() // no signer fails
	return all
}

func encode(batch []eth.Registration) (body []byte, mediaType string, err error) {
	if *asJSON {
		body, err = json.Marshal(batch)
		return body, "application/json", err
	}
	for _, registration := range batch {
		body = registration.Append(body)
	}
	return body, "application/octet-stream", nil
}

func post(ctx context.Context, body []byte, mediaType string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, *relayURL+"/eth/v1/builder/validators", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", mediaType)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, answer)
	}
	return err
}
