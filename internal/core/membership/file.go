package membership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// File is a roster file as the protocol sees it, perhaps with its seats moved.
type File struct {
	// Document is what is saved and passed to peers. Config.Read makes a File of it.
	Document    []byte
	Fingerprint roster.Fingerprint
	// Network is the full name of the network, which no successor changes.
	Network string
	// FirstLevel is the level at which the network was founded, or zero for level.Unnamed.
	FirstLevel level.Level
	Version    uint32
	// CoversPolicy is set if the fingerprint covers the settings that decide money, as it does in every successor then.
	CoversPolicy bool
	// Replaces is zero for a network's first roster, which needs nobody to make way.
	Replaces roster.Fingerprint
	// NotBefore is the soonest that the operators want it to take over.
	NotBefore auction.Slot
	Members   *roster.Roster
	// Keys holds each member's peer key. An id stands for one key, for good.
	Keys  map[roster.RelayID][32]byte
	Names map[roster.RelayID]string
	// ReplaceAfter is how long a voter may be silent before it loses its seat. Zero is for ever.
	ReplaceAfter time.Duration

	// Seating is how the seats have moved since listing, the operators' file, took over. Both are set by Reseated.
	Seating roster.Seating
	listing *File
}

// Listing returns the file as its operators wrote it.
func (c *File) Listing() *File { return cmp.Or(c.listing, c) }

// Reseated returns the operators' file with other voters. That is a roster of its own, with the same document.
func (c *File) Reseated(seating roster.Seating) (*File, error) {
	if seating.Turn == 0 {
		return c.Listing(), nil
	}
	next := *c.Listing()
	text := fmt.Appendf(nil, "%v %d %q %q", next.Fingerprint, seating.Turn, seating.Voters, seating.Silent)
	if seating.RisesTo != 0 {
		text = fmt.Appendf(text, " %d", seating.RisesTo)
	}
	sum := sha256.Sum256(text)
	next.Fingerprint, next.Seating, next.listing = roster.Fingerprint(binary.BigEndian.Uint64(sum[:])), seating, c.Listing()
	var err error
	if next.Members, err = next.Members.WithVoters(seating.Voters.IDs()); err != nil {
		return nil, err
	}
	return &next, nil
}

// asEdited returns the operators' file with the installed one's edits, which are no part of a fingerprint.
// Its successor counts too, since that is the only file to edit while a change is planned.
func (c *File) asEdited(installed *File) *File {
	switch listing := *c.Listing(); listing.Fingerprint {
	case installed.Fingerprint:
		return installed
	case installed.Replaces:
		listing.ReplaceAfter = installed.ReplaceAfter
		return &listing
	}
	return c.Listing()
}

func (c *File) lists(id roster.RelayID, key [32]byte) bool {
	listed, found := c.Keys[id]
	return found && listed == key
}

func (c *File) isFirst() bool { return c.Replaces == 0 && c.Seating.Turn == 0 }

// Compare orders rosters as they would take over.
func (c *File) Compare(other *File) int {
	return cmp.Or(cmp.Compare(c.Version, other.Version), cmp.Compare(c.Seating.Turn, other.Seating.Turn))
}

// follows reports whether a roster is meant to come next after another. An operator's
// file names the file before it, and so follows that however its seats have moved.
func (c *File) follows(before *File) bool {
	if c.listing == nil {
		return c.Replaces == before.Listing().Fingerprint
	}
	return c.listing.Fingerprint == before.Listing().Fingerprint && c.Seating.Turn == before.Seating.Turn+1
}

// CanReplace returns the reason, if any, why a roster may not take over from another.
func (c *File) CanReplace(before *File) error {
	if !c.follows(before) {
		return fmt.Errorf("it replaces roster %v, and not %v", c.Replaces, before.Listing().Fingerprint)
	}
	if before.CoversPolicy && !c.CoversPolicy {
		return errors.New("it has no `format`, so its fingerprint leaves out the settings that decide money")
	}
	for _, id := range slices.Sorted(maps.Keys(c.Keys)) {
		if key, listed := before.Keys[id]; listed && key != c.Keys[id] {
			return fmt.Errorf("relay %d has a new peer key, and so needs a new id", id)
		}
	}
	// Repair then needs no help from those who leave, who may be dead or no longer trusted.
	if !before.Members.KeepsACopy(c.Members.Votes) {
		return errors.New("the voters that leave could be the only holders of a saved bid: make the change in smaller steps")
	}
	return nil
}

func (c *File) names(relays []roster.RelayID) (names []string) {
	for _, id := range relays {
		names = append(names, cmp.Or(c.Names[id], fmt.Sprint("relay ", id)))
	}
	return names
}

func (c *File) namesOf(relays []roster.RelayID) string { return strings.Join(c.names(relays), ", ") }
