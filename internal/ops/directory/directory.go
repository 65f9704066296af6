// Package directory says who a relay's peers are while it holds more than one roster.
package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Rosters may number their regions differently, and the transport need only know which relays are in this one's.
const (
	Nearby roster.Region = iota
	Distant
)

// Directory is the rosters in hand, as files. It is never modified once made.
type Directory struct {
	// Home is what membership.Home picks, and HomeFrom its first slot.
	Home     *config.Roster
	HomeFrom auction.Slot

	rosters map[roster.Fingerprint]*config.Roster
	peers   map[roster.RelayID]transport.Peer
	// terms are the rosters that are agreed, oldest first.
	terms []term
}

type term struct {
	*config.Roster
	policy    *config.Policy
	from      auction.Slot
	listsSelf bool
}

// New makes one relay's directory from its epochs, oldest first, and its installed file.
func New(self config.Member, epochs []membership.Epoch, installed *config.Roster) *Directory {
	d := &Directory{rosters: map[roster.Fingerprint]*config.Roster{}, peers: map[roster.RelayID]transport.Peer{}}
	for _, epoch := range epochs {
		file := seated(epoch.File)
		d.rosters[epoch.Fingerprint] = file
		d.addPeers(self, file, epoch)
		if epoch.From != membership.Undecided {
			d.terms = append(d.terms, term{file, file.Policy(), epoch.From, epoch.Keys[self.ID] == self.PeerKey})
		}
	}
	for _, epoch := range epochs {
		for _, former := range epoch.Former {
			d.addLeavers(self, seated(former.File))
		}
	}
	if installed.Version > epochs[len(epochs)-1].Version {
		d.readdress(self, installed)
	}
	home := membership.Home(epochs, self.ID, self.PeerKey)
	d.Home, d.HomeFrom = d.rosters[home.Fingerprint], home.From
	return d
}

// OnDisk makes a relay's directory from its files and its data folder, whether or not it runs.
func OnDisk(setup *config.Setup) *Directory {
	installed := setup.Roster.File()
	epochs := []membership.Epoch{{File: cmp.Or(setup.Roster.AgreedIn(setup.Relay.DataDir), installed)}}
	if installed.Version > epochs[0].Version {
		epochs = append(epochs, membership.Epoch{File: installed, From: membership.Undecided})
	}
	return New(setup.Self, epochs, setup.Roster)
}

// readdress goes by a file that waits behind a move of seats. It is not in hand meanwhile, but only it can be edited.
func (d *Directory) readdress(self config.Member, waiting *config.Roster) {
	for _, m := range waiting.Relays {
		if peer, listed := d.peers[m.ID]; listed && peer.Key == m.PeerKey {
			peer.Region, peer.Address = regionOf(self, m), m.AddressFrom(self.Region)
			d.peers[m.ID] = peer
		}
	}
}

func seated(held *membership.File) *config.Roster {
	file, err := config.ParseRoster("a roster in hand", held.Document)
	if err != nil {
		panic(err) // every document is made from a roster that was valid
	}
	file.Seat(held.Members)
	return file
}

// addLeavers lets the voters that have been removed give up their bids, and do nothing else.
func (d *Directory) addLeavers(self config.Member, former *config.Roster) {
	for _, m := range former.Relays {
		if _, listed := d.peers[m.ID]; !listed && former.Members().Votes(m.ID) {
			d.peers[m.ID] = transport.Peer{ID: m.ID, Region: regionOf(self, m), Address: m.AddressFrom(self.Region), Key: m.PeerKey, RepairOnly: true}
		}
	}
}

func regionOf(self, m config.Member) roster.Region {
	if m.Region == self.Region {
		return Nearby
	}
	return Distant
}

func (d *Directory) addPeers(self config.Member, file *config.Roster, epoch membership.Epoch) {
	seat, _ := epoch.Members.Member(self.ID)
	for _, m := range file.Relays {
		earlier, listed := d.peers[m.ID]
		if listed && epoch.From == membership.Undecided && earlier.Key != m.PeerKey {
			continue // a file that is not in force cannot take an id from its owner
		}
		d.peers[m.ID] = transport.Peer{
			ID: m.ID, Region: regionOf(self, m), Address: m.AddressFrom(self.Region), Key: m.PeerKey,
			// Any relay may have to reach any voter at once, and the reverse.
			Warm:  earlier.Warm || m.Voter || seat.Voter,
			First: earlier.First || m.Voter && seat.Voter,
		}
	}
}

// Roster returns a roster in hand, or nil.
func (d *Directory) Roster(fingerprint roster.Fingerprint) *config.Roster {
	return d.rosters[fingerprint]
}

// serving returns the roster that serves a slot, unless that is not in hand.
func (d *Directory) serving(slot auction.Slot) (t term, found bool) {
	for _, t := range slices.Backward(d.terms) {
		if t.from <= slot {
			return t, true
		}
	}
	return t, false
}

// LastSlot belongs to the newest roster that is agreed.
const LastSlot = membership.Undecided - 1

// Held is an agreed roster, and the policy that it sets.
type Held struct {
	Roster *config.Roster
	Policy *config.Policy
	From   auction.Slot
}

// PolicyIn returns the roster that serves a slot, or the oldest in hand for the slots before that. The directory may be nil.
func (d *Directory) PolicyIn(slot auction.Slot) (_ Held, inHand bool) {
	if d == nil || len(d.terms) == 0 {
		return Held{}, false
	}
	t, _ := d.serving(max(slot, d.terms[0].from))
	return Held{t.Roster, t.policy, t.from}, true
}

// Excludes reports whether a slot is known to belong to a roster without this relay.
func (d *Directory) Excludes(slot auction.Slot) bool {
	t, found := d.serving(slot)
	return found && !t.listsSelf
}

// ListsSince reports whether a relay is in an agreed roster that serves a slot, or any later one.
func (d *Directory) ListsSince(id roster.RelayID, slot auction.Slot) bool {
	for _, t := range slices.Backward(d.terms) {
		if _, listed := t.Members().Member(id); listed {
			return true
		} else if t.from <= slot {
			break
		}
	}
	return false
}

// RelaysIn returns those who may have taken bids for a slot: Home's relays, and those of the roster that serves it.
func (d *Directory) RelaysIn(slot auction.Slot) []config.Member {
	relays := slices.Clip(d.Home.Relays)
	if t, found := d.serving(slot); found && t.Roster != d.Home {
		for _, m := range t.Relays {
			if _, listed := d.Home.Members().Member(m.ID); !listed {
				relays = append(relays, m)
			}
		}
	}
	return relays
}

// Peers returns everyone in any of the rosters.
func (d *Directory) Peers() []transport.Peer { return slices.Collect(maps.Values(d.peers)) }

// Read is membership.Config's Read.
func Read(document []byte) (*membership.File, error) {
	file, err := config.ParseRoster("a saved roster", document)
	if err != nil {
		return nil, err
	}
	return file.File(), nil
}
