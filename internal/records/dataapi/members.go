package dataapi

import (
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// MembersPath tells builders who can read their blocks.
const MembersPath = "/relay/v1/data/members"

// memberCost and memberBytes are for encoding one relay.
const memberCost, memberBytes = 2 * time.Microsecond, 512

// Members is the roster of the slot on sale, and any later one that is agreed.
type Members struct {
	Network string `json:"network"`
	Roster
	Next *Roster `json:"next,omitempty"`
	// StakeStrayed is set once a block that no relay sold has taken stake, until an operator accepts that.
	StakeStrayed bool `json:"stake_strayed,omitempty"`
	// StakeChecked is the builder's balance in gwei, before any block that may yet prove to be such a one. StakeUnchecked is set if the relay knows of no recent one.
	StakeChecked   uint64 `json:"stake_checked_gwei,string,omitempty"`
	StakeUnchecked bool   `json:"stake_unchecked,omitempty"`
}

// Roster is the public part of one.
type Roster struct {
	Version  uint64        `json:"version,string"`
	FromSlot auction.Slot  `json:"from_slot,string"`
	Relays   []Member      `json:"relays"`
	Builder  *StakeAccount `json:"on_chain_builder,omitempty"`
}

// Member leaves out a relay's address, which only its peers need.
type Member struct {
	Name       string `json:"name"`
	Region     string `json:"region"`
	URL        string `json:"url,omitempty"`
	SigningKey string `json:"signing_key"`
}

// StakeAccount is the builder that a roster sells as, and the wallet that its blocks pay.
type StakeAccount struct {
	Key    string `json:"key"`
	Wallet string `json:"wallet,omitempty"`
}

// RouteMembers adds the endpoint that lists them.
func RouteMembers(mux *web.Mux, members func() (Members, error)) {
	mux.RoutePublic(MembersPath, func(w http.ResponseWriter, r *http.Request) error {
		found, err := members()
		if err != nil {
			return err
		}
		count := len(found.Relays)
		if found.Next != nil {
			count += len(found.Next.Relays)
		}
		if err := web.Afford(r, time.Duration(count)*memberCost, count*memberBytes); err != nil {
			return err
		}
		return web.WriteJSON(w, found)
	})
}
