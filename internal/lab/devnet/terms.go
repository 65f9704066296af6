package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	relaystatus "github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// changeTerms plays an operator who replaces the list of addresses in every slot, and proposers who change their
// terms just in time. Some do so again while those are being fixed, and some while their auction is open.
func (d *Devnet) changeTerms(ctx context.Context) {
	if !d.Scenario.Terms || d.Plan == nil {
		return
	}
	builders := make([]auction.PublicKey, d.Scenario.Traffic.AllBuilders())
	for i := range builders {
		builders[i] = ethtest.Builder(i).Public()
	}
	var changes sync.WaitGroup
	defer changes.Wait()
	for turn, slot := 0, d.first-1; wait.Until(ctx, d.network.SlotStart(slot).Add(d.network.SlotDuration*2/5)); turn, slot = turn+1, slot+1 {
		changes.Go(func() { d.atSomeRelay(ctx, turn, d.listing(builders, turn)) })
		changes.Go(func() { d.atSomeRelay(ctx, turn+1, d.asking(builders, slot+3, turn)) })
		changes.Go(func() { d.atSomeRelay(ctx, turn+2, d.asking(builders, slot+1+slot%3/2, turn)) })
	}
}

// atSomeRelay tries a change at up to three relays, until one confirms it.
func (d *Devnet) atSomeRelay(ctx context.Context, first int, change func(context.Context, *Relay) error) {
	for try := range 3 {
		attempt, cancel := context.WithTimeout(ctx, d.network.SlotDuration/2)
		err := change(attempt, d.relays[(first+try*len(d.relays)/3)%len(d.relays)])
		if cancel(); err == nil || ctx.Err() != nil {
			return
		}
	}
}

func timed(r *Relay, request func() error) (history.Call, error) {
	sent, err := history.Now(), request()
	return history.Call{Relay: r.Name, Sent: sent, Answered: history.Now(), Outcome: history.OutcomeOf(err)}, err
}

// listing lists the coinbase of every fifth builder.
func (d *Devnet) listing(builders []auction.PublicKey, turn int) func(context.Context, *Relay) error {
	record, addresses := history.AddressList{}, relaystatus.AddressesCommand{{1}}
	for i := turn % 5; i < len(builders); i += 5 {
		record.Builders, addresses = append(record.Builders, history.PublicKey(builders[i])), append(addresses, config.Address(builders[i][:]))
	}
	return func(ctx context.Context, r *Relay) (err error) {
		record.Call, err = timed(r, func() error {
			return relaystatus.Change(ctx, filepath.Join(d.Dir, r.Name, configFile), "/terms/addresses", addresses, new(int))
		})
		d.Recorder.Record(record)
		return err
	}
}

// asking has a slot's proposer trust two builders in three, do that and filter, only filter, or ask nothing.
// With simulators, every third also wants no pledges.
func (d *Devnet) asking(builders []auction.PublicKey, slot auction.Slot, turn int) func(context.Context, *Relay) error {
	proposer := d.Plan.Slot(slot).Final().Attributes.ProposerIndex
	terms := eth.Terms{Filtered: turn%4 == 1 || turn%4 == 2, SimulatedOnly: turn%3 == 0 && d.Scenario.Relay.SimulatorDelay.Duration > 0}
	record := history.Terms{Auctions: d.auctionsOf(proposer), Filtered: terms.Filtered, SimulatedOnly: terms.SimulatedOnly, Signed: true}
	for i, builder := range builders {
		if turn%4 < 2 && (i+turn)%3 != 0 {
			terms.Builders, record.Trusted = append(terms.Builders, builder), append(record.Trusted, history.PublicKey(builder))
		}
		if len(terms.Builders) == eth.MaxTrustedBuilders {
			break
		}
	}
	return func(ctx context.Context, r *Relay) (err error) {
		record.Call, err = timed(r, func() error {
			signed := eth.SignedTerms{Terms: terms, Network: d.Roster.Name, Timestamp: uint64(time.Now().UnixMilli())}
			return postTerms(ctx, r, signed.Signed(d.network, ethtest.Validator(int(proposer))))
		})
		d.Recorder.Record(record)
		return err
	}
}

func (d *Devnet) auctionsOf(proposer uint64) (keys []history.Key) {
	for slot := d.first; slot < d.first+auction.Slot(d.Scenario.Slots); slot++ {
		for _, parent := range d.Plan.Slot(slot).Parents {
			if a := parent.Attributes; a.ProposerIndex == proposer {
				keys = append(keys, history.Key{Slot: uint64(slot), Parent: history.Hash(a.ParentHash)})
			}
		}
	}
	return keys
}

func postTerms(ctx context.Context, r *Relay, signed eth.SignedTerms) error {
	body, _ := signed.MarshalJSON() // it holds only plain data
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+builderapi.SignedTermsPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var refusal web.ErrorReply
	if err := json.NewDecoder(response.Body).Decode(&refusal); err != nil {
		return err
	}
	return &auction.Refusal{Code: refusal.Reason, Detail: refusal.Message}
}
