package traffic

import (
	"errors"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Form is a way in which builders submit to other relays. The zero value is reth's layout, on the bid's own client.
type Form struct {
	Name string
	// Common has the layout of helix and ultra sound from Gloas on, and is trustless-full where there is a stake.
	Common bool
	// Encoding, if set, replaces the bid's own.
	Encoding   Encoding
	Zstd, TCP  bool
	Dehydrated hydration.Version
}

var forms = map[string]Form{
	"reth":            {},
	"common":          {Common: true},
	"common-ssz":      {Common: true, Encoding: SSZ},
	"common-json":     {Common: true, Encoding: JSON},
	"zstd":            {Common: true, Encoding: SSZ, Zstd: true},
	"dehydrated":      {Common: true, Encoding: SSZ, Dehydrated: hydration.V1},
	"dehydrated-json": {Common: true, Encoding: JSON, Dehydrated: hydration.V1},
	"tcp":             {Common: true, Encoding: SSZ, TCP: true},
	"tcp-v1-zstd":     {Common: true, Encoding: SSZ, TCP: true, Dehydrated: hydration.V1, Zstd: true},
	"tcp-v2":          {Common: true, Encoding: SSZ, TCP: true, Dehydrated: hydration.V2},
}

// NeedsGateway reports whether a relay would not take the form.
func (f Form) NeedsGateway() bool { return f.TCP || f.Dehydrated != 0 }

// FormOf returns the form of a bid. Each builder moves on to the next in every slot, so that the big ones try them all.
func (s *Settings) FormOf(slot auction.Slot, bid *Bid) Form {
	if len(s.Forms) == 0 || bid.Conduct != Honest {
		return Form{}
	}
	name := s.Forms[(int(slot%auction.Slot(len(s.Forms)))+bid.Builder)%len(s.Forms)]
	form := forms[name]
	form.Name = name
	return form
}

func (s *Settings) validateForms() (err error) {
	for _, name := range s.Forms {
		err = errors.Join(err, oneOf("forms", name, slices.Sorted(maps.Keys(forms))...))
	}
	return err
}
