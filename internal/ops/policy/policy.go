// Package policy says which of the settings that decide money apply to a slot. Package stake has the rules.
package policy

import (
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
)

// Keeper is safe for concurrent use, and never waits. It needs SetFile first.
type Keeper struct {
	// Rosters returns nil until the relay has read its data folder.
	Rosters func() *directory.Directory

	file    atomic.Pointer[installed]
	adopted atomic.Pointer[config.Policy]
	// waiting says what the last poll found.
	waiting atomic.Pointer[string]
}

type installed struct {
	*config.Roster
	policy *config.Policy
}

// SetFile takes the roster file that was last loaded.
func (k *Keeper) SetFile(file *config.Roster) { k.file.Store(&installed{file, file.Policy()}) }

// SetAdopted takes the policy that the network has chosen for the rosters that cover none.
func (k *Keeper) SetAdopted(text string) {
	if p, err := config.ParsePolicy(text); err == nil {
		k.adopted.Store(p)
	}
}

// In returns a slot's policy. One that is not agreed is only this relay's.
func (k *Keeper) In(slot auction.Slot) (_ *config.Policy, agreed bool) {
	file := k.file.Load()
	held, inHand := k.Rosters().PolicyIn(slot)
	switch {
	case !inHand:
		return file.policy, false
	case held.Roster.CoversPolicy():
		return stake.InForce(held.Policy, k.adopted.Load(), file.policy)
	case file.CoversPolicy(): // it is a proposal
		return stake.InForce(nil, k.adopted.Load(), held.Policy)
	}
	return stake.InForce(nil, k.adopted.Load(), file.policy)
}

// Report is what an operator should know.
type Report struct {
	// Settings are those of the present auction, one to a line, if they are agreed.
	Settings []string `json:"settings,omitempty"`
	// RequireSimulator applies even if they are not.
	RequireSimulator bool `json:"require_simulator,omitempty"`
	// Outvoted is set at a relay with no simulator, unless it knows a quorum to have none.
	Outvoted bool `json:"outvoted,omitempty"`
	// Adopted is the text of the policy for the rosters that cover none, if there is one.
	Adopted *string `json:"adopted,omitempty"`
	// Unagreed says why they are only this relay's own.
	Unagreed string `json:"unagreed,omitempty"`
	// Ignored has the edits of this relay's file that change nothing.
	Ignored string `json:"ignored,omitempty"`
}

// Report describes the policy of the slot on sale.
func (k *Keeper) Report(slot auction.Slot) (r Report) {
	p, agreed := k.In(slot)
	if waiting := k.waiting.Load(); !agreed && waiting != nil {
		r.Unagreed = *waiting
	}
	if adopted := k.adopted.Load(); adopted != nil {
		r.Adopted = new(adopted.Text())
	}
	if r.RequireSimulator = p.RequireSimulator; agreed {
		r.Settings = p.Lines()
	}
	file := k.file.Load()
	if newest, inHand := k.Rosters().PolicyIn(directory.LastSlot); inHand && (file.Version == newest.Roster.Version || !file.CoversPolicy() && !newest.Roster.CoversPolicy()) {
		last, _ := k.In(directory.LastSlot)
		r.Ignored = file.policy.Contrast("in this relay's roster file", last, "as agreed")
	}
	return r
}
