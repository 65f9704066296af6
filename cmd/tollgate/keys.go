package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

type keysCmd struct {
	Name           string `required:"" help:"The relay's name in the roster."`
	Region         string `required:"" help:"The region that it runs in."`
	Address        string `required:"" placeholder:"HOST:PORT" help:"The UDP address at which other relays reach it."`
	URL            string `name:"url" help:"The URL that proposers are given for it. From Gloas on it refuses those that name one which the roster lacks."`
	Follower       bool   `help:"Take bids and answer, but do not vote or hold payloads."`
	KeyFile        string `default:"keys.toml" help:"Where to keep the secret keys. If it exists, its keys are used."`
	SigningKeyFrom string `placeholder:"FILE" help:"Share the signing key in another relay's key file."`
}

func (c *keysCmd) Run() error {
	keys, isNew, err := c.keys()
	if err != nil {
		return err
	}
	member := config.Member{Name: c.Name, Region: c.Region, Voter: !c.Follower, Address: c.Address, URL: c.URL}
	member.PeerKey, member.SigningKey = keys.Public()
	half, err := member.PublicHalf()
	if err != nil {
		return err
	}
	if isNew {
		if err := keys.Create(c.KeyFile); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Wrote new secret keys to %s.\n", c.KeyFile)
	} else {
		fmt.Fprintf(os.Stderr, "Using the secret keys already in %s.\n", c.KeyFile)
	}
	_, err = os.Stdout.Write(half)
	return err
}

func (c *keysCmd) keys() (keys *config.Keys, isNew bool, err error) {
	keys, err = config.LoadKeys(c.KeyFile)
	isNew = errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !isNew:
		return nil, false, err
	case c.SigningKeyFrom == "" && isNew:
		return config.NewKeys(eth.GenerateKey()), true, nil
	case c.SigningKeyFrom == "":
		return keys, false, nil
	}
	shared, err := config.LoadKeys(c.SigningKeyFrom)
	switch {
	case err != nil:
		return nil, false, err
	case isNew:
		return config.NewKeys(shared.SigningKey()), true, nil
	case keys.SigningKey().Public() != shared.SigningKey().Public():
		return nil, false, fmt.Errorf("%s already holds another signing key: move it away, or name a new --key-file", c.KeyFile)
	}
	return keys, false, nil
}
