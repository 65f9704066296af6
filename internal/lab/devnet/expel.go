package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// expelSlots bounds the whole procedure.
const expelSlots = 12

func spareKey() *eth.SecretKey { return eth.KeyFromSeed([]byte("test spare builder")) }

// fundSpare gives a scenario that expels a member the spare builder that a co-op should have. No relay has its keys.
func (d *Devnet) fundSpare() {
	if slices.ContainsFunc(d.Scenario.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Expel }) {
		d.Plan.AddBuilder(spareKey().Public(), true)
		if tree := d.Scenario.Chain.SpareTestKey(d.Scenario.Slots); tree != nil {
			key, _ := tree.PublicKey()
			d.Plan.RegisterPQKeyOf(spareKey().Public(), key)
		}
	}
}

// expel follows docs/money.md with the operators' own commands. It outlasts the load if it must, and fails the run unless the first builder has exited.
func (d *Devnet) expel(leavers group) (Heal, error) {
	ctx, cancel := context.WithTimeout(d.alive, expelSlots*d.network.SlotDuration)
	defer cancel()
	from, err := d.moveWithout(ctx, leavers)
	// The leavers run until the first auction that is not theirs, and from then on the checker must count them as dead.
	if err == nil && wait.Until(ctx, d.network.SlotStart(from-1)) {
		_, err = d.stop(history.Kill, leavers, syscall.SIGKILL, nil)
	}
	if err == nil && wait.Until(ctx, d.network.SlotStart(from)) {
		err = d.exitFirstBuilder(ctx, d.relays.without(leavers)[0])
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		d.fail(fmt.Errorf("expelling %s: %w", strings.Join(leavers.names(), ", "), err))
	}
	return healAll(), nil
}

// moveWithout returns the first slot of the roster that has the spare and not the leavers.
func (d *Devnet) moveWithout(ctx context.Context, leavers group) (from auction.Slot, err error) {
	stayers, next := d.relays.without(leavers), filepath.Join(d.Dir, "next.toml")
	if err := stayers.together(d.handOutSpare); err != nil {
		return 0, err
	}
	text, _, err := d.command(ctx, "roster", "next", "--remove", strings.Join(leavers.names(), ","), "--move-to-builder", spareKey().Public().String())
	if err == nil {
		err = os.WriteFile(next, text, 0o600)
	}
	if err != nil {
		return 0, err
	}
	// One that is down approves nothing, and the rest must do without it.
	refusals := stayers.together(func(r *Relay) error {
		_, _, err := d.command(ctx, "roster", "approve", next, "--config", filepath.Join(r.process.dir, configFile))
		return err
	})
	err = retry(ctx, func() error {
		for _, r := range stayers {
			if s, err := r.admin.status(ctx); err == nil && s.Roster.Version > d.Roster.Version {
				from = auction.Slot(s.Roster.From)
				fmt.Fprintf(d.Out, "  the network sells as the spare builder from slot %d\n", from)
				return nil
			}
		}
		return errors.Join(errors.New("the next roster was not agreed"), refusals)
	})
	return from, err
}

func (d *Devnet) handOutSpare(r *Relay) error {
	folder := filepath.Join(r.process.dir, config.BuilderKeysFolder)
	err := errors.Join(os.MkdirAll(folder, 0o700), config.CreateBuilderKey(filepath.Join(folder, "spare.toml"), spareKey()))
	if tree := d.Scenario.Chain.SpareTestKey(d.Scenario.Slots); tree != nil && err == nil {
		err = config.WritePQKey(filepath.Join(folder, "spare-pq.toml"), tree, chain.ID, config.PublicKey(spareKey().Public()))
	}
	return err
}

func (d *Devnet) exitFirstBuilder(ctx context.Context, at *Relay) error {
	beacon := d.BeaconURL(at.Region)
	args := []string{"builder-exit", "--beacon", beacon, "--builder", d.BuilderKey.Public().String()}
	if d.Scenario.Chain.TestKey(d.Scenario.Slots) != nil {
		args = append(args, "--pq-key-file", filepath.Join(at.process.dir, pqKeyFile))
	}
	for {
		tx, said, err := d.command(ctx, args...)
		if err == nil && len(tx) == 0 {
			fmt.Fprintf(d.Out, "  %s", said)
			return nil
		} else if err == nil {
			err = post(ctx, beacon+"/exit", tx)
		}
		if !wait.Until(ctx, d.network.Midway(d.network.SlotAt(time.Now())+1)) {
			return errors.Join(errors.New("the first builder has not exited"), err)
		}
	}
}

func (d *Devnet) command(ctx context.Context, args ...string) (out []byte, said string, err error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, d.Binary, args...)
	command.Dir, command.Stderr = d.Dir, &stderr
	if out, err = command.Output(); err != nil {
		err = fmt.Errorf("%s: %w: %s", args[0], err, stderr.String())
	}
	return out, stderr.String(), err
}

func post(ctx context.Context, url string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s", url, response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
