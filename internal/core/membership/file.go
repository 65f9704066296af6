package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// File is a roster file, as the protocol sees it.
type File struct {
	// Document is what is saved and passed to peers. Config.Read makes a File of it.
	Document    []byte
	Fingerprint roster.Fingerprint
	Version     uint32
	// Replaces is zero for a network's first roster, which needs nobody to make way.
	Replaces roster.Fingerprint
	// NotBefore is the soonest that the operators want it to take over.
	NotBefore auction.Slot
	Members   *roster.Roster
	// Keys holds each member's peer key. An id stands for one key, for good.
	Keys    map[roster.RelayID][32]byte
	Names   map[roster.RelayID]string
	CloseAt *time.Duration
}

// CanReplace returns the reason, if any, why a roster may not take over from another.
func (c *File) CanReplace(before *File) error {
	if c.Replaces != before.Fingerprint {
		return fmt.Errorf("it replaces roster %v, and not %v", c.Replaces, before.Fingerprint)
	}
	for _, id := range slices.Sorted(maps.Keys(c.Keys)) {
		if key, listed := before.Keys[id]; listed && key != c.Keys[id] {
			return fmt.Errorf("relay %d has a new peer key, and so needs a new id", id)
		}
	}
	// Repair then needs no help from those who leave, who may be dead or no longer trusted.
	if !before.Members.KeepsACopy(func(id roster.RelayID) bool { member, _ := c.Members.Member(id); return member.Voter }) {
		return errors.New("the voters that leave could be the only holders of a saved bid: make the change in smaller steps")
	}
	return nil
}

func (c *File) namesOf(relays []roster.RelayID) string {
	names := make([]string, len(relays))
	for i, id := range relays {
		names[i] = cmp.Or(c.Names[id], fmt.Sprint("relay ", id))
	}
	return strings.Join(names, ", ")
}
