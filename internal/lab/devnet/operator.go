package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	relaystatus "github.com/tollgate-relay/tollgate/internal/ops/status"
)

// operate plays an operator who resumes the stake, once a missed payload has cost two auctions.
func (d *Devnet) operate(ctx context.Context) {
	for slot := d.first; d.Scenario.Chain.HasStake() && wait.Until(ctx, d.network.SlotStart(slot).Add(d.network.LengthOf(slot)/3)); slot++ {
		for _, r := range d.relays {
			if s, err := r.admin.status(ctx); err == nil && s.Stake.Stopped != "" && s.Stake.Missed+2 <= slot && d.resume(ctx, r) {
				break
			}
		}
	}
}

func (d *Devnet) resume(ctx context.Context, r *Relay) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var stake onchain.Stake
	record := history.Resume{Call: history.Call{Relay: r.Name, Sent: history.Now()}}
	err := relaystatus.Change(ctx, filepath.Join(d.Dir, r.Name, configFile), "/stake/resume", struct{}{}, &stake)
	if err != nil { // the relay may have resumed all the same
		s, _ := r.admin.status(d.alive)
		stake = s.Stake
	}
	if !stake.Resumed {
		return false
	}
	record.Answered, record.Outcome, record.Missed = history.Now(), history.OutcomeOf(err), uint64(stake.Missed)
	d.Recorder.Record(record)
	fmt.Fprintf(d.Out, "An operator resumes the stake at %s, after slot %d's payload was missed.\n", r.Name, stake.Missed)
	return true
}
