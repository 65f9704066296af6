package registry

import (
	"context"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
)

// Records cross to each region once. The voter that gets them there is their
// lead: it passes them to the other voters, and each voter to its share of the
// followers. Both requests are records back to back.
const (
	methodLead = "registry.lead"
	methodHold = "registry.hold"
)

// replicate returns once records are synced here and in a majority of regions.
func (r *Registry) replicate(ctx context.Context, records []record) error {
	if err := r.hold(records); err != nil {
		return err
	}
	request := encodeRecords(records)
	err := r.inMostRegions(ctx, func(ctx context.Context, region roster.Region) error {
		_, err := r.callRegion(ctx, region, methodLead, request)
		return err
	})
	if err != nil {
		return fmt.Errorf("no majority of regions took them: %w", err)
	}
	for i := range records {
		r.durable.add(&records[i])
	}
	return nil
}

// handleLead answers once as many of this region's voters have synced the
// records as must hold a payload.
func (r *Registry) handleLead(ctx context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	members := r.members.Load()
	region := members.RegionOf(r.config.Self)
	voters := members.Voters(region)
	return nil, r.gather(ctx, members.Copies(region), len(voters), func(ctx context.Context, i int) error {
		_, err := r.call(ctx, voters[i], methodHold, request)
		return err
	})
}

func (r *Registry) handleHold(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	records, err := decodeRecords(request)
	if err != nil {
		return nil, err
	}
	return nil, r.hold(records)
}

// hold syncs records and passes the new ones on to this voter's followers. It
// does not wait for them: one that misses a push catches up by itself.
func (r *Registry) hold(records []record) error {
	kept, err := r.table.merge(records)
	followers := r.followers()
	if err != nil || len(kept) == 0 || len(followers) == 0 {
		return err
	}
	request := encodeRecords(kept)
	return r.gather(r.life, 0, len(followers), func(ctx context.Context, i int) error {
		_, err := r.call(ctx, followers[i], methodHold, request)
		return err
	})
}

// followers returns this relay's share of its region's followers, if it votes.
func (r *Registry) followers() (share []roster.RelayID) {
	members := r.members.Load()
	region := members.RegionOf(r.config.Self)
	voters := members.Voters(region)
	place := slices.Index(voters, r.config.Self)
	for i, follower := range members.Followers(region) {
		if i%len(voters) == place {
			share = append(share, follower)
		}
	}
	return share
}
