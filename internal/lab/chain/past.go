package chain

import "time"

// NewPlanFrom plays a script out from the start of a later slot, on a chain whose earlier blocks no node has.
func NewPlanFrom(script Script, seed uint64, genesis, begins time.Time) (*Plan, error) {
	p, err := NewPlan(script, seed, genesis)
	if err != nil || begins.Equal(genesis) {
		return p, err
	}
	p.begins, p.first = begins, p.network.SlotAt(begins)
	p.slots = []*Slot{p.genesisSlot()}
	return p, nil
}
