package load

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// onlyStake reports whether a slot's proposer counts only stake, so that builders pay the network's wallet.
func (c *Config) onlyStake(chain Chain, slot auction.Slot) bool {
	return chain.Network().InGloas(slot) && chain.staked() && !slices.Contains(c.Traffic.Proposer.TrustingSlots, uint64(slot))
}

// sendPreferences has a proposer that trusts builders, or has a sidecar, send its payment cap.
func (p *proposal) sendPreferences(ctx context.Context) {
	network, script := p.chain.Network(), &p.config.Traffic.Proposer
	sign, delegates := ethtest.RequestAuth, script.AskingIn(p.slot).Delegates()
	if !network.InGloas(p.slot) || network.InIzar(p.slot) || !delegates && !slices.Contains(script.TrustingSlots, uint64(p.slot)) {
		return
	} else if delegates {
		sign = ethtest.DelegatedAuth
	}
	preferences := new(builderapi.BuilderPreferences)
	if !p.config.onlyStake(p.chain, p.slot) {
		preferences.MaxExecutionPayment = uint64(eth.NoCap)
	}
	for _, index := range slices.Compact(p.chain.proposers(p.slot, p.slot)) {
		body := ethtest.Encode(&builderapi.BuilderPreferencesRequest{Preferences: preferences, Auth: sign(network, p.slot, int(index), ethtest.Host)}, true)
		p.calls.Go(func() { p.postPreferences(ctx, ethtest.Validator(int(index)).Public(), body) })
	}
}

// postPreferences tries each relay in turn until the slot starts. Only a refusal of their form is recorded, as a bad answer.
func (p *proposal) postPreferences(ctx context.Context, proposer auction.PublicKey, body []byte) {
	for try, ok := 0, true; ok && time.Now().Before(p.chain.Network().SlotStart(p.slot)); try, ok = try+1, wait.For(ctx, retryPause) {
		record := history.Ask{Key: history.Key{Slot: uint64(p.slot)}, Kind: history.Proposer}
		r := request{
			relay: p.config.Relays[p.relays[try%len(p.relays)]], path: "/eth/v1/builder/builder_preferences/" + proposer.String(), timeout: headerTimeout,
			header: http.Header{"Content-Type": {mediaSSZ}, versionHeader: {eth.Gloas.String()}}, body: bytes.NewReader(body), // as Commit-Boost does in any fork
		}
		if exchange(ctx, p.client.http, r, &record.Call, http.StatusAccepted) != nil {
			return
		}
		if slices.Contains([]auction.Code{"unauthorized", "wrong_request_auth", auction.UnknownFork, auction.Malformed}, auction.Code(record.Outcome)) {
			reject(&record.Call, fmt.Errorf("well-formed preferences were refused: %s", record.Detail))
			p.config.Recorder.Record(&record)
			return
		}
	}
}
