package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const (
	// DefaultReplaceAfter outlasts a reboot or an upgrade.
	DefaultReplaceAfter = 10 * time.Minute
	// MinReplaceAfter leaves time to find a stand-in.
	MinReplaceAfter = 2 * time.Second
)

func (r *Roster) replaceAfter() time.Duration {
	if r.ReplaceAfter == nil {
		return DefaultReplaceAfter
	}
	return r.ReplaceAfter.Duration
}

func (r *Roster) validateSuccession(f *tomlfile.File) {
	f.Require(r.replaceAfter() >= MinReplaceAfter, "replace_after", `must be at least %v: to keep seats as they are, write a long time such as "8760h"`, MinReplaceAfter)
	r.Version = max(r.Version, 1)
	f.Require(r.Format == 0 || r.Format == PolicyFormat, "format", "is %d, and this release knows only %d: put it back as it was, or upgrade", r.Format, PolicyFormat)
	f.Require(r.Version == 1 || r.Replaces != 0, "version", "is %d, but no roster is named as replaced: make this file with `tollgate roster next`", r.Version)
	f.Require(r.Version > 1 || r.Replaces == 0, "replaces", "needs a version above 1: make this file with `tollgate roster next`")
	f.Require(r.Version > 1 || r.FirstSlot == 0, "first_slot", "applies only to a roster made with `tollgate roster next`")
}

// Fingerprint covers what relays must agree on to count quorums alike, and the Policy. It leaves
// out names, addresses, signing keys and builders, which can be edited in place.
func (r *Roster) Fingerprint() roster.Fingerprint {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q %d %v %d\n", r.Network(), r.Version, r.Replaces, r.FirstSlot)
	if r.FirstLevel > level.Unnamed {
		fmt.Fprintln(hash, r.FirstLevel)
	}
	for _, m := range slices.SortedFunc(slices.Values(r.Relays), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) }) {
		fmt.Fprintf(hash, "%d %d %t %x\n", m.ID, r.RegionOf(m), m.Voter, m.PeerKey[:])
	}
	if r.CoversPolicy() {
		fmt.Fprintf(hash, "format %d %q\n", r.Format, r.Policy().Lines())
	}
	return roster.Fingerprint(binary.BigEndian.Uint64(hash.Sum(nil)))
}

// File returns a loaded roster as the protocol sees it. Its document leaves
// out the builders, which replicate apart from rosters.
func (r *Roster) File() *membership.File {
	shared := *r
	shared.Builders, shared.Blocked, shared.Draft, shared.FoundBy, shared.FoundedAgain = nil, nil, 0, nil, false
	document, err := toml.Marshal(shared)
	if err != nil {
		panic(err) // it holds only plain data
	}
	c := &membership.File{
		Document: document, Fingerprint: r.Fingerprint(), Network: r.Network(), Version: r.Version, Replaces: r.Replaces, NotBefore: r.FirstSlot,
		CoversPolicy: r.CoversPolicy(), FirstLevel: r.FirstLevel, Members: r.members, ReplaceAfter: r.replaceAfter(), Keys: map[roster.RelayID][32]byte{}, Names: map[roster.RelayID]string{},
	}
	for _, m := range r.Relays {
		c.Keys[m.ID], c.Names[m.ID] = m.PeerKey, m.Name
	}
	return c
}

// TakeEdits copies from a later file all that may be edited in place, since only that file can be edited while it waits.
func (r *Roster) TakeEdits(waiting *Roster) {
	r.ReplaceAfter = waiting.ReplaceAfter
	for _, edited := range waiting.Relays {
		if i := slices.IndexFunc(r.Relays, func(m Member) bool { return m.PeerKey == edited.PeerKey }); i >= 0 {
			edited.ID, edited.Region, edited.Voter, edited.URL = r.Relays[i].ID, r.Relays[i].Region, r.Relays[i].Voter, r.Relays[i].URL
			r.Relays[i] = edited
		}
	}
}

// Change is how a roster's successor differs from it. Relays are given by name.
type Change struct {
	FirstSlot auction.Slot
	Amendment Amendment
	// Halves are files of public halves, for relays that join or have new keys.
	Halves                  []string
	Remove, Promote, Demote []string
	// Voting, if set, has the relays that vote now in place of the file's voters.
	Voting []string
	// Reached is the level that the network is known to have risen to.
	Reached level.Level
}

// Next returns the successor of a loaded roster.
func (r *Roster) Next(change Change) (*Roster, error) {
	next, err := r.changed(change)
	if err != nil {
		return nil, err
	}
	next.Version, next.Replaces, next.FirstSlot, next.Format = r.Version+1, r.Fingerprint(), change.FirstSlot, PolicyFormat
	if err := next.validate(tomlfile.Unwritten("the new roster")); err != nil {
		return nil, err
	}
	if err := next.CheckJoiners(r); err != nil {
		return nil, err
	}
	inForce, err := r.WithVoting(change.Voting)
	if err != nil {
		return nil, err
	}
	if err := next.File().CanReplace(inForce); err != nil {
		return nil, fmt.Errorf("%w (if seats have moved, pass the Voting line of `tollgate status` to --voting)", err)
	}
	return next, nil
}

func (r *Roster) changed(change Change) (*Roster, error) {
	next := *r
	next.Regions, next.Relays, next.FoundBy, next.FoundedAgain = slices.Clone(r.Regions), slices.Clone(r.Relays), nil, false
	if err := next.apply(change); err != nil {
		return nil, err
	}
	if err := next.amend(change.Amendment, r); err != nil {
		return nil, err
	}
	if err := next.CheckNewRegions(r.Regions); err != nil {
		return nil, err
	}
	return &next, next.renumber(r)
}

// WithVoting is File with its seats moved to the named relays, if any are named.
func (r *Roster) WithVoting(voting []string) (*membership.File, error) {
	if len(voting) == 0 {
		return r.File(), nil
	}
	var voters []roster.RelayID
	for _, name := range voting {
		m, err := r.named(name)
		if err != nil {
			return nil, err
		}
		voters = append(voters, m.ID)
	}
	file, err := r.File().Reseated(roster.Seating{Turn: 1, Voters: roster.SetOf(voters)})
	if err != nil {
		return nil, fmt.Errorf("these cannot be the relays that vote now: %w", err)
	}
	return file, nil
}

func (r *Roster) named(name string) (Member, error) {
	at := slices.IndexFunc(r.Relays, func(m Member) bool { return m.Name == name })
	if at < 0 {
		return Member{}, fmt.Errorf("the roster has no relay named %q", name)
	}
	return r.Relays[at], nil
}

// Seat changes a loaded roster's voters to those of a seating of it. Its fingerprint then means nothing.
func (r *Roster) Seat(seated *roster.Roster) {
	r.members = seated
	for i, m := range r.Relays {
		r.Relays[i].Voter = seated.Votes(m.ID)
	}
}

func (r *Roster) apply(change Change) error {
	for _, path := range change.Halves {
		if err := r.Add(path); err != nil {
			return err
		}
	}
	for _, name := range slices.Concat(change.Remove, change.Promote, change.Demote) {
		if _, err := r.named(name); err != nil {
			return err
		}
	}
	r.Relays = slices.DeleteFunc(r.Relays, func(m Member) bool { return slices.Contains(change.Remove, m.Name) })
	for i, m := range r.Relays {
		r.Relays[i].Voter = slices.Contains(change.Promote, m.Name) || m.Voter && !slices.Contains(change.Demote, m.Name)
	}
	r.Regions = slices.DeleteFunc(r.Regions, func(region string) bool {
		return !slices.ContainsFunc(r.Relays, func(m Member) bool { return m.Region == region })
	})
	return nil
}
