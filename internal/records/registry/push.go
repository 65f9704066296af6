package registry

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Records cross to each region once. The voter that gets them there is their
// lead: it passes them to the other voters, and each voter to its share of the
// followers. Both requests are records back to back.
const (
	methodLead = "registry.lead"
	methodHold = "registry.hold"
)

// pushInterval spaces a voter's pushes to its followers, of which it may have dozens.
const pushInterval = 100 * time.Millisecond

// replicate returns once records are synced here and in a majority of regions.
func (r *Registry) replicate(records []record) error {
	// The batch before may have had the same ones.
	if records = slices.DeleteFunc(records, func(one record) bool { return r.durable.has(&one) }); len(records) == 0 {
		return nil
	}
	if err := r.hold(records); err != nil {
		return err
	}
	request := encodeRecords(records)
	err := r.inMostRegions(r.life, func(ctx context.Context, region roster.Region) error {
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

func (r *Registry) handleLead(ctx context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	records, err := decodeRecords(request)
	if err != nil {
		return nil, err
	}
	return nil, r.leading.do(ctx, records)
}

// lead returns once as many of this region's voters have synced the records as must hold a payload.
func (r *Registry) lead(records []record) error {
	members := r.members.Load()
	region := members.RegionOf(r.config.Self)
	return r.askToHold(members.Voters(region), members.Copies(region), records)
}

func (r *Registry) askToHold(relays []roster.RelayID, enough int, records []record) error {
	request := encodeRecords(records)
	return r.gather(r.life, enough, len(relays), func(ctx context.Context, i int) error {
		_, err := r.call(ctx, relays[i], methodHold, request)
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

// hold syncs records and has the new ones passed on to this voter's followers.
func (r *Registry) hold(records []record) error {
	kept, err := r.table.merge(records)
	if err == nil && len(kept) > 0 && len(r.followers()) > 0 {
		r.pushing.add(kept)
	}
	return err
}

// push waits for no follower: one that misses it catches up by itself.
func (r *Registry) push(records []record) error {
	defer wait.For(r.life, pushInterval)
	return r.askToHold(r.followers(), 0, records)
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
