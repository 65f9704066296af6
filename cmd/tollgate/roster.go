package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

type rosterCmd struct {
	Assemble rosterAssembleCmd `cmd:"" help:"Print a roster made from members' public halves."`
	Next     rosterNextCmd     `cmd:"" help:"Print the roster that takes over from a running network's."`
	Show     rosterShowCmd     `cmd:"" help:"Print the newest roster that a running network has agreed."`
	Approve  rosterApproveCmd  `cmd:"" help:"Check a roster against the newest, and have this relay vote for it for a while."`
	Withdraw rosterWithdrawCmd `cmd:"" help:"Take this relay's approval back."`
	Refound  rosterRefoundCmd  `cmd:"" help:"Print the first roster of a network that takes the place of one that cannot go on."`
	Validate rosterValidateCmd `cmd:"" help:"Check a roster and sum it up."`
}

type rosterAssembleCmd struct {
	Name    string     `help:"The name of a new network."`
	From    string     `placeholder:"FILE" help:"A roster to add to, before its network has run. A relay of the same name is replaced."`
	Builder []namedKey `sep:";" placeholder:"NAME=KEY" help:"List a builder. May be repeated."`
	Halves  []string   `arg:"" optional:"" help:"Files holding what 'tollgate keys' printed."`
}

// namedKey is NAME=KEY. A builder may have several keys under one name.
type namedKey struct {
	name string
	key  config.PublicKey
}

func (n *namedKey) UnmarshalText(text []byte) error {
	name, key, found := strings.Cut(string(text), "=")
	if n.name = name; !found {
		return fmt.Errorf("%q is not NAME=KEY", text)
	}
	return n.key.UnmarshalText([]byte(key))
}

func (c *rosterAssembleCmd) Run() (err error) {
	r := &config.Roster{}
	if c.From != "" {
		if r, err = config.LoadRoster(c.From); err != nil {
			return err
		}
	}
	if c.Name != "" {
		r.SetName(c.Name, time.Now().Add(config.FoundWithin))
	}
	if r.Name == "" {
		return errors.New("name a new network with --name, or an existing roster with --from")
	}
	for _, path := range c.Halves {
		if err := r.Add(path); err != nil {
			return err
		}
	}
	for _, b := range c.Builder {
		r.Builders = append(r.Builders, config.Builder{Name: b.name, Key: b.key})
	}
	return printRoster(r)
}

func printRoster(r *config.Roster) error {
	text, err := r.Marshal()
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(text)
	return err
}

// rosterEdits are the ways in which a roster may differ from the one that it is made from.
type rosterEdits struct {
	From    string   `placeholder:"FILE" help:"The roster in force. The default is roster.toml."`
	Remove  []string `placeholder:"NAME" help:"Remove a relay. May be repeated."`
	Promote []string `placeholder:"NAME" help:"Make a relay a voter. May be repeated."`
	Demote  []string `placeholder:"NAME" help:"Make a relay a follower. May be repeated."`
	Voting  []string `placeholder:"NAME" help:"The relays that vote now, if 'tollgate status' says that seats have moved."`
	Halves  []string `arg:"" optional:"" help:"Files holding what 'tollgate keys' printed, for relays that join or have new keys."`

	Policy policyFlags `embed:""`
}

func (e *rosterEdits) print(ctx context.Context, derive func(*config.Roster, config.Change) (*config.Roster, error)) error {
	r, err := config.LoadRoster(cmp.Or(e.From, "roster.toml"))
	if err == nil {
		err = settlePolicy(ctx, os.Stderr, r)
	}
	if err != nil {
		return err
	}
	next, err := derive(r, config.Change{Halves: e.Halves, Remove: e.Remove, Promote: e.Promote, Demote: e.Demote, Voting: e.Voting, Amendment: config.Amendment(e.Policy)})
	if err == nil {
		err = printRoster(next)
	}
	if err == nil {
		describeChange(os.Stderr, r, next)
	}
	return err
}

type rosterNextCmd struct {
	Edits     rosterEdits  `embed:""`
	FirstSlot auction.Slot `placeholder:"SLOT" help:"Take over no sooner than this slot. The default is as soon as a quorum has approved it."`
}

func (c *rosterNextCmd) Run(ctx context.Context) error {
	return c.Edits.print(ctx, func(r *config.Roster, change config.Change) (*config.Roster, error) {
		change.FirstSlot = c.FirstSlot
		return r.Next(change)
	})
}

type rosterRefoundCmd struct {
	Edits rosterEdits `embed:""`
}

func (c *rosterRefoundCmd) Run(ctx context.Context) error {
	installed, agreed := rostersOnDisk("tollgate.toml")
	if c.Edits.From == "" && agreed != nil && installed.Fingerprint() != agreed.Listing().Fingerprint {
		return fmt.Errorf("the installed roster is version %d (%v), but the last that this relay saw take over is version %d (%v), whose voters may hold the bids\n"+
			"Give the last roster that took over as --from. If this folder is from a backup, that may be the installed one. `tollgate roster show` prints this folder's",
			installed.Version, installed.Fingerprint(), agreed.Version, agreed.Listing().Fingerprint)
	}
	return c.Edits.print(ctx, func(r *config.Roster, change config.Change) (*config.Roster, error) {
		if settings, err := config.Load("tollgate.toml"); err == nil {
			change.Reached = datadir.ReadLevel(settings.DataDir)
		}
		return r.Refounded(change.SeatedAs(r, agreed), time.Now().Add(config.FoundWithin))
	})
}

type rosterValidateCmd struct {
	Roster string `arg:"" default:"roster.toml" help:"The roster file."`
	From   string `placeholder:"FILE" help:"The roster that it replaces. The default is that of the relay on this machine."`
	memberFlags
}

func (c *rosterValidateCmd) Run(ctx context.Context) error {
	r, err := config.LoadRoster(c.Roster)
	if err != nil {
		return err
	}
	members := r.Members()
	fmt.Printf("%s is valid. Network %q needs %d of its %d regions. Builders listed: %d.\n",
		c.Roster, r.Name, members.Majority(), len(r.Regions), len(r.Builders))
	fmt.Printf("It is version %d, with fingerprint %v.\n", r.Version, r.Fingerprint())
	if composed := r.Composed(); composed.Name != r.Name {
		fmt.Printf("Its name has accents apart from their letters. If other members have fingerprint %v, write: name = %+q\n", composed.Fingerprint(), composed.Name)
	}
	for i, name := range r.Regions {
		region := roster.Region(i)
		fmt.Printf("  %-16s %d voting, %d following\n", name, len(members.Voters(region)), len(members.Followers(region)))
	}
	describePolicy(os.Stdout, r)
	return c.compare(ctx, r)
}
