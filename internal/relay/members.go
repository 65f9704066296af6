package relay

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

// whyNotCurrent refuses unless the relay is in touch with a quorum, since it could have missed a change.
func (r *Relay) whyNotCurrent() error {
	if err := r.whyNotOpen(); err != nil {
		return err
	}
	var refusal *auction.Refusal
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { refusal = l.Ready(now) })
	return asError(refusal)
}

func (r *Relay) members() (m dataapi.Members, err error) {
	if err := r.whyNotCurrent(); err != nil {
		return m, err
	}
	balance, recent := r.treasury.Checked() // first, since a stray is noted before the balance that it lowered
	m = dataapi.Members{Network: r.setup.Roster.Name, Roster: r.publicRoster(r.slotOnSale()), StakeStrayed: r.treasury.Status().Stray > 0}
	if m.StakeUnchecked = !recent && m.Builder != nil && m.Builder.Wallet != ""; recent {
		m.StakeChecked = uint64(balance)
	}
	if next := r.publicRoster(directory.LastSlot); next.Version > m.Version {
		m.Next = &next
	}
	return m, nil
}

func (r *Relay) publicRoster(slot auction.Slot) (public dataapi.Roster) {
	held, inHand := r.rosters.Load().PolicyIn(slot)
	if !inHand {
		return public
	}
	public.Version, public.FromSlot = uint64(held.Roster.Version), held.From
	for _, m := range held.Roster.Relays {
		public.Relays = append(public.Relays, dataapi.Member{Name: m.Name, Region: m.Region, URL: m.URL, SigningKey: auction.PublicKey(m.SigningKey).String()})
	}
	if policy, agreed := r.policies.In(slot); agreed && policy.OnChainBuilder != nil {
		public.Builder = &dataapi.StakeAccount{Key: auction.PublicKey(policy.OnChainBuilder.Key).String()}
		if wallet := policy.OnChainBuilder.Wallet; wallet != nil {
			public.Builder.Wallet = wallet.String()
		}
	}
	return public
}
