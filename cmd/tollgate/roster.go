package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type rosterCmd struct {
	Assemble rosterAssembleCmd `cmd:"" help:"Print a roster made from members' public halves."`
	Next     rosterNextCmd     `cmd:"" help:"Print the roster that takes over from a running network's."`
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
	if r.Name = cmp.Or(c.Name, r.Name); r.Name == "" {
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

type rosterNextCmd struct {
	From      string       `default:"roster.toml" placeholder:"FILE" help:"The roster in force."`
	FirstSlot auction.Slot `placeholder:"SLOT" help:"Take over no sooner than this slot. The default is as soon as a quorum has installed it."`
	Remove    []string     `placeholder:"NAME" help:"Remove a relay. May be repeated."`
	Promote   []string     `placeholder:"NAME" help:"Make a relay a voter. May be repeated."`
	Demote    []string     `placeholder:"NAME" help:"Make a relay a follower. May be repeated."`
	Voting    []string     `placeholder:"NAME" help:"The relays that vote now, if 'tollgate status' says that seats have moved."`
	Halves    []string     `arg:"" optional:"" help:"Files holding what 'tollgate keys' printed, for relays that join or have new keys."`
}

func (c *rosterNextCmd) Run() error {
	r, err := config.LoadRoster(c.From)
	if err != nil {
		return err
	}
	next, err := r.Next(config.Change{FirstSlot: c.FirstSlot, Halves: c.Halves, Remove: c.Remove, Promote: c.Promote, Demote: c.Demote, Voting: c.Voting})
	if err != nil {
		return err
	}
	return printRoster(next)
}

type rosterValidateCmd struct {
	Roster string `arg:"" default:"roster.toml" help:"The roster file."`
}

func (c *rosterValidateCmd) Run() error {
	r, err := config.LoadRoster(c.Roster)
	if err != nil {
		return err
	}
	members := r.Members()
	fmt.Printf("%s is valid. Network %q needs %d of its %d regions. Builders listed: %d.\n",
		c.Roster, r.Name, members.Majority(), len(r.Regions), len(r.Builders))
	fmt.Printf("It is version %d, with fingerprint %v.\n", r.Version, r.Fingerprint())
	for i, name := range r.Regions {
		region := roster.Region(i)
		fmt.Printf("  %-16s %d voting, %d following\n", name, len(members.Voters(region)), len(members.Followers(region)))
	}
	return nil
}
