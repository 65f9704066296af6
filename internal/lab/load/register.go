package load

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	// registerAhead is how many slots before its duty a validator registers.
	registerAhead = 64
	// registerTimeout is mev-boost's.
	registerTimeout = 3 * time.Second
	// registerPatience is how long a relay that refuses is tried again.
	registerPatience = 15 * time.Second
)

// register keeps the coming proposers registered at every relay, as a sidecar
// does, until ctx ends.
func (p *proposer) register(ctx context.Context) {
	network := p.chain.Network()
	registered := map[uint64]bool{}
	var calls sync.WaitGroup
	defer calls.Wait()
	for ok := true; ok; ok = wait.For(ctx, network.SlotDuration/8) {
		slot := max(p.config.FirstSlot, network.SlotAt(time.Now()))
		waitForCalm(ctx, network, p.config, 0)
		var batch []eth.Registration
		last := min(slot+registerAhead, p.config.lastSlot())
		for last >= slot && network.InGloas(last) { // whose proposers gossip their preferences
			last--
		}
		for _, index := range p.chain.proposers(slot, last) {
			if !registered[index] {
				registered[index] = true
				batch = append(batch, ethtest.Registration(network, int(index), network.GenesisTime))
			}
		}
		if len(batch) > 0 {
			for _, relay := range p.config.Relays {
				calls.Go(func() { p.registerAt(ctx, relay, batch) })
			}
		}
	}
}

func (p *proposer) registerAt(ctx context.Context, relay Relay, batch []eth.Registration) {
	body, err := json.Marshal(batch)
	if err != nil {
		p.config.Logger.Error("cannot encode registrations", "error", err)
		return
	}
	// A relay refuses a timestamp far in the future, so patience counts from genesis.
	giveUp := latest(time.Now(), p.chain.Network().GenesisTime).Add(registerPatience)
	for ok := true; ok; ok = wait.For(ctx, retryPause) {
		var call history.Call
		r := request{
			relay: relay, path: "/eth/v1/builder/validators", timeout: registerTimeout,
			header: http.Header{"Content-Type": {mediaJSON}}, body: bytes.NewReader(body),
		}
		if exchange(ctx, p.client.http, r, &call, http.StatusOK) != nil {
			return
		}
		if time.Now().After(giveUp) {
			p.config.Logger.Warn("cannot register validators", "relay", relay.Name, "outcome", call.Outcome, "detail", call.Detail)
			return
		}
	}
}

// feeRecipients asks the relays whom a slot's bids must pay. It is for
// proposers that someone else has registered.
func (c *relayClient) feeRecipients(ctx context.Context, config *Config) map[auction.PublicKey]eth.Address {
	for i, relay := range config.Relays {
		if !config.near(i) {
			continue
		}
		var duties []struct {
			Entry eth.Registration `json:"entry"`
		}
		r := request{relay: relay, path: "/relay/v1/builder/validators", timeout: headerTimeout}
		answer := exchange(ctx, c.http, r, new(history.Call), http.StatusOK)
		if answer == nil || json.Unmarshal(answer.body, &duties) != nil {
			continue
		}
		recipients := make(map[auction.PublicKey]eth.Address, len(duties))
		for _, duty := range duties {
			recipients[duty.Entry.Validator] = duty.Entry.FeeRecipient
		}
		return recipients
	}
	return nil
}
