package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// riseSlots bounds the wait for a rise.
const riseSlots = 10

// rollingRestart has each relay offer a level, if one is given. Such a restart outlasts
// the load if it must, and fails the run unless the network rises to a level that every relay offers.
func (d *Devnet) rollingRestart(ctx context.Context, relays group, offer level.Level) (Heal, error) {
	if offer == 0 {
		return healAll(), d.restartEach(ctx, relays, nil)
	}
	d.upgrading.Lock()
	defer d.upgrading.Unlock()
	ctx, cancel := context.WithTimeout(d.alive, time.Duration(len(relays))*recoveryLimit+riseSlots*d.network.SlotDuration)
	defer cancel()
	err := d.restartEach(ctx, relays, func(r *Relay) error { return r.offer(offer) })
	if err == nil && len(relays) == len(d.relays) {
		err = d.awaitLevel(ctx, offer)
	}
	if err != nil {
		d.fail(fmt.Errorf("the upgrade to level %d: %w", offer, err))
	}
	return healAll(), nil
}

func (d *Devnet) restartEach(ctx context.Context, relays group, meanwhile func(*Relay) error) error {
	for _, r := range relays {
		start, err := d.stop(history.Kill, group{r}, syscall.SIGTERM, meanwhile)
		if err != nil {
			return err
		}
		if err := errors.Join(start(), r.admin.awaitReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// offer stands in for installing the release whose highest level is given.
func (r *Relay) offer(highest level.Level) error {
	var settings config.Relay
	path := filepath.Join(r.process.dir, configFile)
	if _, err := tomlfile.Read(path, &settings); err != nil {
		return err
	}
	settings.MaxLevel, settings.PretendLevel = highest, highest
	return errors.Join(os.Remove(path), tomlfile.Create(path, settings, 0o600))
}

func (d *Devnet) awaitLevel(ctx context.Context, want level.Level) error {
	return retry(ctx, func() error {
		err := d.relays.together(func(r *Relay) error {
			s, err := r.admin.status(ctx)
			if err == nil && (s.Level.InForce != want || d.network.SlotAt(time.Now()) < auction.Slot(s.Roster.From)) {
				err = fmt.Errorf("relay %s has yet to reach it", r.Name)
			}
			return err
		})
		if err == nil {
			fmt.Fprintf(d.Out, "  every relay works at level %d\n", want)
		}
		return err
	})
}
