package relay

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
)

func (r *Relay) openTreasury() (err error) {
	self := r.setup.Self.ID
	r.stakeBook, err = stakebook.Open(replicated.Config{
		Dir: filepath.Join(r.setup.Relay.DataDir, stakebook.Folder), Self: self, Roster: r.home().Members(), Peers: r.calls, Group: &r.tables, Writable: r.store.Writable, Logger: r.log,
	}, r.setup.Roster.Network(), r.policies.SetAdopted)
	r.adopter = policy.NewAdopter(&r.policies, self, r.calls, r.transport.Mismatches, r.stakeBook, r.log)
	r.adopter.Compared = policy.ReadNote(r.setup.Relay.DataDir)
	r.waiver = policy.NewWaiver(self, r.simulator != nil, r.calls, func() *roster.Roster { return r.home().Members() })
	r.treasury = &onchain.Treasury{
		Accounts: onchain.NewAccounts(r.onChain, r.beacon, r.stakeBook, self, r.calls, r.log), Simulated: r.simulator != nil, PaymentCap: r.preferences.PaymentCap,
		MayTrust: r.waiver.IsGiven,
	}
	r.treasury.InHand = r.tenuresInHand
	return err
}

func (r *Relay) tenuresInHand() (tenures []stake.Tenure, sure bool) {
	if r.whyNotCurrent() != nil || r.hasOnlyADraft() {
		return nil, false
	}
	rosters := r.rosters.Load()
	for end := directory.LastSlot + 1; end > 0; {
		held, inHand := rosters.PolicyIn(end - 1)
		if !inHand || held.From >= end {
			break
		}
		if tenure, agreed := r.onChain.TenureFrom(held.From); agreed {
			if held.From == 0 && (held.Roster.FoundedAgain || held.Roster.Version > 1) { // earlier slots were another network's
				tenure.From = min(r.slotOnSale(), end-1)
			}
			tenures = slices.Insert(tenures, 0, tenure)
		}
		end = held.From
	}
	return tenures, r.rosters.Load() == rosters // or a policy may be another roster's
}

// PaymentTerms implements ingest.Backend.
func (r *Relay) PaymentTerms(slot auction.Slot, proposer auction.PublicKey) *eth.PaymentTerms {
	return r.treasury.Terms(slot, proposer)
}

func (r *Relay) gossipBids(ctx context.Context) {
	crier := onchain.Crier{
		Accounts: r.treasury.Accounts, Now: r.networkTime, Monotonic: sinceBoot, RosterOf: r.rosterOf,
		OnSale: r.headers.snapshot.Load, Header: r.firmHeader, Publish: r.beacon.PublishBid, Log: r.log,
	}
	crier.Run(ctx)
}

func (r *Relay) rosterOf(slot auction.Slot) (members *roster.Roster) {
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { members = l.Serving(slot) })
	return members
}

// BidCaps implements ingest.Backend.
func (r *Relay) BidCaps(slot auction.Slot) (eth.BidCaps, error) {
	if err := r.Ready(); err != nil { // its stake may have been stopped, or spent
		return eth.BidCaps{}, err
	}
	return r.treasury.BidCaps(slot)
}
