package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/refill"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/dataapi"
)

const refillPatience = 30 * time.Second

type refillStakeCmd struct {
	Target    config.Ether `required:"" name:"to-eth" placeholder:"ETH" help:"The balance to bring the stake back to."`
	Beacon    string       `required:"" placeholder:"URL" help:"A beacon node."`
	Execution string       `required:"" placeholder:"URL" help:"An execution node, for the wallet's balance."`
	Relays    []string     `required:"" name:"relay" placeholder:"URL" help:"A relay that must confirm the roster's builder. Give several members'."`
	Roster    string       `default:"roster.toml" placeholder:"FILE" help:"The roster in force, which names the builder and the wallet."`

	Keystore     string        `and:"unattended" placeholder:"FILE" help:"The wallet's keystore. With it, deposits are sent as they are needed, until the command is stopped."`
	PasswordFile string        `and:"unattended" placeholder:"FILE" help:"The keystore's password."`
	DailyLimit   *config.Ether `and:"unattended" name:"daily-limit-eth" placeholder:"ETH" help:"The most to deposit in any 24 hours."`
	Log          string        `placeholder:"FILE" help:"A file in which to note the deposits for that limit, besides one in the keystore's folder."`

	// slotLength is zero until the beacon node has answered.
	slotLength time.Duration
}

func (c *refillStakeCmd) Help() string {
	return "Prints a transaction as JSON, for the wallet to send, unless it is given the wallet's keystore. It needs no builder's key. " +
		"Keep the keystore off every relay's machine."
}

func (c *refillStakeCmd) Run(ctx context.Context) error {
	connecting, cancel := context.WithTimeout(ctx, refillPatience)
	defer cancel()
	source := refill.Source{Builder: c.builder, Relays: c.Relays, Ask: askMembers, Connect: c.connect, Target: c.Target.Gwei()}
	if _, err := c.builder(); err != nil {
		return err
	}
	execution, err := refill.Dial(connecting, c.Execution)
	if err != nil {
		return fmt.Errorf("--execution: %w", err)
	}
	defer execution.Close()
	if source.Execution = execution; c.Keystore != "" {
		return c.keepFull(ctx, source)
	}
	need, err := source.Look(connecting)
	if err == nil {
		err = source.CheckCredited(connecting, need)
	}
	if err != nil {
		return err
	}
	amount, whyNot := need.Amount(eth.NoCap)
	if amount == 0 {
		return errors.New("there is nothing to send: " + whyNot)
	}
	fmt.Fprintf(os.Stderr, "Builder %d has %s ETH. Send this transaction from the wallet %s to add %s ETH, and send it soon: it is lost if that builder has gone by then.\n",
		need.Builder.Index, config.InEther(need.Builder.Balance), need.Wallet, config.InEther(amount))
	return json.NewEncoder(os.Stdout).Encode(need.Deposit(amount))
}

func (c *refillStakeCmd) connect(ctx context.Context) (refill.Beacon, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	chain, err := beacon.Connect(ctx, []string{c.Beacon}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	c.slotLength = chain.Network().SlotDuration
	return chain, nil
}

func (c *refillStakeCmd) builder() (*config.OnChainBuilder, error) {
	r, err := config.LoadRoster(c.Roster)
	if err != nil {
		return nil, err
	}
	return r.OnChainBuilder, nil
}

func askMembers(ctx context.Context, relay string) (members dataapi.Members, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err = status.Fetch(ctx, relay, dataapi.MembersPath, &members)
	return members, err
}

func (c *refillStakeCmd) keepFull(ctx context.Context, source refill.Source) (err error) {
	sender := refill.Sender{Source: source, DailyLimit: c.DailyLimit.Gwei()}
	if sender.DailyLimit < 1e9 {
		return errors.New("--daily-limit-eth must be at least 1, which is the smallest deposit")
	}
	text, err := os.ReadFile(c.Keystore)
	password, unread := config.ReadSecretText(c.PasswordFile)
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	key, err := keystore.DecryptKey(text, strings.TrimRight(password, "\r\n"))
	if err != nil {
		return fmt.Errorf("%s: %w", c.Keystore, err)
	}
	if ours, err := c.builder(); err == nil && ours != nil && ours.Wallet != nil && *ours.Wallet != config.Address(key.Address) {
		return fmt.Errorf("the keystore is that of %s, and the roster's wallet is %s", key.Address, ours.Wallet)
	}
	logs, err := refill.LogsOf(c.Keystore, c.Log)
	if err != nil {
		return err
	}
	if sender.Log, err = refill.OpenLog(logs...); err != nil {
		return err
	}
	defer sender.Log.Close()
	sender.Key = key.PrivateKey
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	for said, pause := "", time.Duration(0); wait.For(ctx, pause); {
		stepping, cancel := context.WithTimeout(ctx, refillPatience)
		done, err := sender.Step(stepping)
		cancel()
		pause = cmp.Or(c.slotLength, refillPatience/6)
		if news := fmt.Sprint(done, err); news == said || ctx.Err() != nil {
			continue
		} else if said = news; err != nil {
			log.Warn("no refill", "reason", err)
		} else {
			log.Info(done)
		}
	}
	return nil
}
