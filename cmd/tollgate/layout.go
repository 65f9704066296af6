package main

import (
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/lab/devnet"
)

type layoutCmd struct {
	scenarioFlags
	Hosts     []string `required:"" help:"The machines, in the order of the regions. They share out the relays evenly."`
	Beacon    []string `required:"" placeholder:"URL" help:"One beacon node for all regions, or one for each."`
	Simulator string   `placeholder:"URL" help:"A block simulator."`
	Port      uint16   `default:"9062" help:"The first port on each machine. Each relay takes two."`
	DataRoot  string   `placeholder:"DIR" help:"Where relays keep their data, if not beside their settings."`
	Out       string   `required:"" placeholder:"DIR" help:"A new folder, to copy to every machine."`
}

func (c *layoutCmd) Run() error {
	s, err := c.load()
	if err != nil {
		return err
	}
	deployment := devnet.Deployment{
		Scenario: s, Hosts: c.Hosts, Beacons: c.Beacon, Simulator: c.Simulator, FirstPort: int(c.Port), DataRoot: c.DataRoot,
	}
	if err := deployment.Write(c.Out); err != nil {
		return err
	}
	fmt.Printf("On each HOST, for each NAME in %s/HOST.relays, run: tollgate relay --config %[1]s/NAME/relay.toml\n", c.Out)
	return nil
}
