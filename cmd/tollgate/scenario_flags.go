package main

import "github.com/tollgate-relay/tollgate/internal/lab/scenario"

// scenarioFlags choose the scenario of a test command.
type scenarioFlags struct {
	Scenario string   `default:"${scenario=default}" placeholder:"NAME|FILE" help:"A scenario file, or a built-in one such as gloas, heze-fork, kestrel or faults. An unknown name lists them all. Without this flag: ${scenario=default}."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, like network.loss=0.03. May be repeated."`
}

func (f *scenarioFlags) load() (*scenario.Scenario, error) {
	return scenario.Load(f.Scenario, f.Set...)
}
