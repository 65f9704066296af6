package relay

import (
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
)

func (r *Relay) openTreasury() (err error) {
	self := r.setup.Self.ID
	r.stakeBook, err = stakebook.Open(replicated.Config{
		Dir: filepath.Join(r.setup.Relay.DataDir, "stake"), Self: self, Roster: r.home().Members(), Peers: r.calls, Group: &r.tables, Writable: r.store.Writable, Logger: r.log,
	})
	r.treasury = &onchain.Treasury{
		Accounts: onchain.NewAccounts(r.onChain, r.beacon, r.stakeBook, self, r.calls, r.log), Simulated: r.simulator != nil, PaymentCap: r.preferences.PaymentCap,
	}
	return err
}

// PaymentTerms implements ingest.Backend.
func (r *Relay) PaymentTerms(slot auction.Slot, proposer auction.PublicKey) *eth.PaymentTerms {
	return r.treasury.Terms(slot, proposer)
}
