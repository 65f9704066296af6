package main

import "github.com/tollgate-relay/tollgate/internal/lab/scenario"

// scenarioFlags choose the scenario of a test command.
type scenarioFlags struct {
	Scenario string   `default:"default" placeholder:"NAME|FILE" help:"A scenario file, or a built-in one such as default, kestrel, mixed or faults. An unknown name lists them all."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, like network.loss=0.03. May be repeated."`
}

func (f *scenarioFlags) load() (*scenario.Scenario, error) {
	return scenario.Load(f.Scenario, f.Set...)
}
