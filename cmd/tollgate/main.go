// Command tollgate runs a relay, and the tools to set up and test a network of them.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	Relay             relayCmd             `cmd:"" help:"Run a relay."`
	Status            statusCmd            `cmd:"" help:"Say what works and what is wrong, at one relay or at all."`
	Slot              slotCmd              `cmd:"" help:"Tell what happened in a slot, as all relays saw it."`
	Statement         statementCmd         `cmd:"" help:"Print the co-op's sales, stake and takings, checked against the chain."`
	Doctor            doctorCmd            `cmd:"" help:"Check a set-up, and name the fix for what is wrong."`
	Found             foundCmd             `cmd:"" help:"Start a new network, once all of its voters are running."`
	Recover           recoverCmd           `cmd:"" help:"Let voters with empty or restored disks go on without voters that are gone."`
	Backup            backupCmd            `cmd:"" help:"Copy the data folder of a relay while it runs."`
	ChangeOver        changeOverCmd        `cmd:"" help:"Wait for the moment to restart a relay of v0.6.0 or v0.6.1 on this release."`
	Keys              keysCmd              `cmd:"" help:"Make a relay's keys, and print their public half."`
	BuilderKey        builderKeyCmd        `cmd:"" help:"Make the key with which the network bids from Gloas on."`
	BuilderDeposit    builderDepositCmd    `cmd:"" help:"Sign the deposit for that key, and print the transaction to send."`
	BuilderPQKey      builderPQKeyCmd      `cmd:"" name:"builder-pq-key" help:"Make the post-quantum key that the builder needs from Izar on."`
	BuilderPQRegister builderPQRegisterCmd `cmd:"" name:"builder-pq-register" help:"Print the transaction that registers that key."`
	RefillStake       refillStakeCmd       `cmd:"" help:"Put the wallet's takings back into the stake, once or unattended."`
	BuilderExit       builderExitCmd       `cmd:"" help:"Print the transaction that exits a builder, and so returns its stake."`
	ResumeStake       resumeStakeCmd       `cmd:"" help:"Bid from the stake again, after a missed payload."`
	Roster            rosterCmd            `cmd:"" help:"Assemble or validate a roster."`
	Builders          buildersCmd          `cmd:"" help:"Show, list, block or reinstate builders across the network."`
	Acts              actsCmd              `cmd:"" help:"List which member changed what, and when."`
	Terms             termsCmd             `cmd:"" help:"Issue proposers' tokens, or set the list of addresses that they may avoid."`
	SignTerms         signTermsCmd         `cmd:"" group:"For proposers:" help:"Sign a validator's terms: its trusted builders, simulation and filtering."`
	AuditProposer     auditProposerCmd     `cmd:"" group:"For proposers:" help:"Say for each of some validators' slots whether it was offered the best bid."`
	Gateway           gatewayCmd           `cmd:"" group:"For builders:" help:"Give an unmodified builder the streaming API, from its own machine."`
	Load              loadCmd              `cmd:"" group:"For testing:" help:"Play the builders and probes of a scenario against running relays."`
	Proposer          proposerCmd          `cmd:"" group:"For testing:" help:"Play the proposer of a scenario against running relays."`
	Devnet            devnetCmd            `cmd:"" set:"scenario=first-look" group:"For testing:" help:"Run a whole network on this machine, under load, and judge it."`
	Check             checkCmd             `cmd:"" group:"For testing:" help:"Judge a recorded history against the promises, and print its figures."`
	Chain             chainCmd             `cmd:"" group:"For testing:" help:"Play a scripted chain as one region's beacon node."`
	Layout            layoutCmd            `cmd:"" group:"For testing:" help:"Write the files for running a scenario on several machines."`
	Sample            sampleCmd            `cmd:"" group:"For testing:" help:"Record the counters of this machine's relays in a history."`
	Version           versionCmd           `cmd:"" help:"Print the version."`
}

// exitError ends the program with a status of its own.
type exitError struct {
	error
	status int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean exit; a second one ends the process.
	context.AfterFunc(ctx, stop)

	os.Args = append(os.Args[:1], spelledOut(os.Args[1:])...)
	cli := kong.Parse(&commands{},
		kong.Name("tollgate"),
		kong.Description("An MEV-Boost relay that runs as one network across several regions."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	code := 0
	if err := cli.Run(); err != nil {
		fmt.Fprintln(stderr, "tollgate:", err)
		code = 1
		if exit, is := errors.AsType[exitError](err); is {
			code = exit.status
		}
	}
	flushLog()
	os.Exit(code)
}
