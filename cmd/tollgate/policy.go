package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
)

// policyFlags are a config.Amendment.
type policyFlags struct {
	BuilderFile string            `name:"on-chain-builder" placeholder:"FILE" help:"Replace [on_chain_builder] with the table in a file."`
	Builder     *config.PublicKey `name:"move-to-builder" placeholder:"KEY" help:"Move to the on-chain builder with this public key, and keep the rest of [on_chain_builder]."`
	Wallet      *config.Address   `xor:"wallet" placeholder:"ADDRESS" help:"The address that blocks pay for a bid from the stake."`
	MaxStakeBid *config.Ether     `xor:"limit" name:"max-stake-bid-eth" placeholder:"ETH" help:"The most that one bid may take from the stake."`
	NoStake     bool              `xor:"wallet,limit" help:"Bid no stake."`
	URLs        map[string]string `name:"url" mapsep:"none" placeholder:"NAME=URL" help:"Set the URL that proposers are given for a relay. May be repeated."`
	AddURLs     []string          `name:"add-url" sep:"none" placeholder:"URL" help:"Add a URL that is no one relay's, such as a load balancer's. May be repeated."`
	DropURLs    []string          `name:"drop-url" sep:"none" placeholder:"URL" help:"Drop one of the builder's urls. May be repeated."`
}

// takeAdopted gives a roster of an earlier release the policy that its network has adopted, if this relay knows one.
// The relay need not run, and its file may have an edit that it was ignoring.
func takeAdopted(ctx context.Context, settings *config.Relay, r *config.Roster) (taken bool, err error) {
	if r.CoversPolicy() {
		return false, nil
	}
	var s status.Status
	if status.Fetch(ctx, settings.AdminListen, "/status", &s) != nil {
		s.Agreed.Adopted = stakebook.AdoptedIn(settings.DataDir, r.Network())
	} else if s.Network != r.Name {
		return false, nil
	}
	if s.Agreed.Adopted == nil {
		return false, nil
	}
	adopted, err := config.ParsePolicy(*s.Agreed.Adopted)
	if err != nil {
		return false, err
	}
	r.SetPolicy(adopted)
	return true, nil
}

// settlePolicy makes sure that a roster from which another is made has the agreed settings, or says that it cannot.
func settlePolicy(ctx context.Context, out io.Writer, r *config.Roster) (err error) {
	written, taken := r.Policy(), false
	if settings, missing := config.Load("tollgate.toml"); missing == nil {
		taken, err = takeAdopted(ctx, settings, r)
	}
	if edits := written.Contrast("in the file", r.Policy(), "as agreed"); edits != "" {
		fmt.Fprintf(out, "NOTE: an edit is left out: %s.\n", edits)
	} else if lines := written.Lines(); !taken && !r.CoversPolicy() && len(lines) > 0 {
		fmt.Fprintf(out, "NOTE: no relay here knows that the members agreed these settings, so compare them with theirs:\n  %s\n", strings.Join(lines, "\n  "))
	}
	return err
}

func hasPolicyOf(r *config.Roster, head *membership.File) bool {
	agreed, err := config.ParseRoster("the roster in force", head.Document)
	return err == nil && len(r.Policy().Differences(agreed.Policy())) == 0
}

func describePolicy(out io.Writer, r *config.Roster) {
	lines := r.Policy().Lines()
	switch {
	case len(lines) == 0:
		fmt.Fprintln(out, "It has none of the settings that decide money, such as an on-chain builder.")
	case r.CoversPolicy():
		fmt.Fprintln(out, "Its fingerprint covers these settings, which decide money:")
	default:
		fmt.Fprintln(out, "It is an earlier release's, so its fingerprint leaves out these settings. Relays adopt them once, when their files match:")
	}
	for _, line := range lines {
		fmt.Fprintln(out, " ", line)
	}
}

// compare describes a successor as a change, if the roster that it replaces is at hand.
func (c *rosterValidateCmd) compare(ctx context.Context, r *config.Roster) (err error) {
	var before *config.Roster
	if c.From != "" {
		if before, err = config.LoadRoster(c.From); err != nil {
			return err
		} else if before.Fingerprint() != r.Replaces {
			return fmt.Errorf("%s has fingerprint %v, which is not the roster that %s replaces", c.From, before.Fingerprint(), c.Roster)
		}
	} else if r.Replaces == 0 {
		return nil
	} else if head, _, err := c.head(ctx); err == nil {
		before, _ = config.ParseRoster("the roster in force", head.Document)
	} else {
		before, _ = config.LoadRoster("roster.toml")
	}
	switch {
	case before != nil && before.Fingerprint() == r.Replaces:
		describeChange(os.Stdout, before, r)
		return r.CheckJoiners(before)
	case before == nil || before.Fingerprint() != r.Fingerprint():
		fmt.Printf("To see what it changes, give roster %v as --from.\n", r.Replaces)
	}
	return nil
}

// describeChange says what a roster does to the settings that decide money.
func describeChange(out io.Writer, before, next *config.Roster) {
	differences := before.Policy().Differences(next.Policy())
	switch {
	case len(differences) == 0:
		fmt.Fprintln(out, "It changes none of the settings that decide money.")
	case next.FirstSlot > 0:
		fmt.Fprintf(out, "From slot %d, or as soon after as it takes over, it changes:\n", next.FirstSlot)
	default:
		fmt.Fprintln(out, "From the slot in which it takes over, it changes:")
	}
	for _, d := range differences {
		fmt.Fprintf(out, "  %s from %s to %s\n", d.Key, d.This, d.Other)
	}
	if next.OnChainBuilder == nil {
		return
	}
	lacks := func(r *config.Roster, m config.Member) bool {
		return !slices.ContainsFunc(r.Relays, func(other config.Member) bool { return other.Name == m.Name })
	}
	var leavers []string
	for _, m := range before.Relays {
		if !lacks(next, m) {
			continue
		}
		leavers = append(leavers, m.Name)
		if m.URL == "" && len(next.OnChainBuilder.URLs) > 0 && (!before.KnowsURLOf(m) || next.KnowsURLOf(m)) {
			fmt.Fprintf(out, "NOTE: if one of %q was only %s's, drop it with --drop-url.\n", next.OnChainBuilder.URLs, m.Name)
		}
	}
	for _, m := range next.Relays {
		if !next.KnowsURLOf(m) && (lacks(before, m) || before.KnowsURLOf(m)) {
			fmt.Fprintf(out, "NOTE: %s has no URL of its own, and serves only proposers that name one of %q.\n", m.Name, next.Policy().URLs())
		}
	}
	describeLeaving(out, leavers, before.OnChainBuilder, next.OnChainBuilder)
}

// describeLeaving says what removed relays can still do, and the steps that end it.
func describeLeaving(out io.Writer, leavers []string, from, to *config.OnChainBuilder) {
	if from == nil {
		return
	}
	exit := fmt.Sprintf("tollgate builder-exit --beacon URL --builder %#x", from.Key[:])
	if len(leavers) > 0 {
		fmt.Fprintf(out, "NOTE: %s leaves with any copy that it has of the builder's key, which can spend the stake.\n"+
			"Until that builder has exited, its operator can bid away all of it above 1 ETH, and miss payloads in its name.\n"+
			"It cannot withdraw the stake or spend the wallet. It keeps the bids on its disk, and any other builder's key that it was given.\n", strings.Join(leavers, ", "))
	}
	if from.Key != to.Key {
		fmt.Fprintf(out, "Each relay that stays needs the new builder's key in its folder builder_keys before it can approve.\n"+
			"Once the roster has taken over, send what this prints from the old builder's withdrawal address:\n  %s\n", exit)
	} else if len(leavers) > 0 {
		fmt.Fprintf(out, `If that operator is leaving the co-op, move to a builder whose key it has never had:
  1. Take a spare, or make one with "tollgate builder-key --key-file spare.toml" and "tollgate builder-deposit".
  2. Put its files in the folder builder_keys of each relay that stays.
  3. Make this roster again with --move-to-builder KEY, and approve that.
  4. Once it has taken over: %s
docs/money.md has the details.
`, exit)
	}
}

// checkMove asks the running relay whether it could sell as a roster's builder, if that is another.
func (f *memberFlags) checkMove(ctx context.Context, inForce, next *config.Roster) error {
	if from, to := inForce.OnChainBuilder, next.OnChainBuilder; from == nil || to == nil || from.Key == to.Key {
		return nil
	}
	if err := status.Change(ctx, f.Config, "/roster/check", next.Policy().Text(), &struct{}{}); err != nil {
		return fmt.Errorf("this relay could not sell as that roster's builder, so it does not approve it: %w", err)
	}
	return nil
}

func warnOfBuilderKey(out io.Writer, settings *config.Relay, next *config.Roster) {
	keys, _, err := settings.LoadAllBuilderKeys()
	if err == nil {
		_, err = keys.Of(next.Policy())
	}
	if err != nil && next.OnChainBuilder != nil {
		fmt.Fprintf(out, "NOTE: this relay cannot bid as that roster's builder, as %v.\n", err)
	}
}
