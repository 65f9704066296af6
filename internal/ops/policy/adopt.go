package policy

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// The pause between polls doubles from firstPause to lastPause, since files that differ may do so for days.
const firstPause, lastPause = 50 * time.Millisecond, 2 * time.Second

// namesShown keeps a report short in a large roster.
const namesShown = 5

// Table is where the network keeps the policy that it adopts. Both calls end in the Keeper's SetAdopted, if there is one.
type Table interface {
	ConfirmPolicy(context.Context) error
	AdoptPolicy(ctx context.Context, text string) error
}

// Adopter brings a network whose roster covers no policy to one.
type Adopter struct {
	// Compared must be set before Run, if there is a note.
	Compared Note

	keeper *Keeper
	self   roster.RelayID
	table  Table
	files  *survey.Survey[struct{}, string]
	log    *slog.Logger
	// mismatches has the peers whose hellos fail.
	mismatches func() map[roster.RelayID]transport.Mismatch
}

// NewAdopter also shows this relay's file to its peers.
func NewAdopter(k *Keeper, self roster.RelayID, peers rpc.Peers, mismatches func() map[roster.RelayID]transport.Mismatch, table Table, log *slog.Logger) *Adopter {
	return &Adopter{Note{}, k, self, table, survey.New(peers, self, "policy.file", func(context.Context, struct{}) string {
		own, _ := k.In(directory.LastSlot)
		return own.Text()
	}), log, mismatches}
}

// Run returns once the newest roster has an agreed policy, as every later one then has.
func (a *Adopter) Run(ctx context.Context) {
	var poll stake.Poll
	for _, id := range a.Compared.Relays {
		poll.See(id, a.Compared.Policy)
	}
	for pause := firstPause; !a.isDone(); pause = min(2*pause, lastPause) {
		if newest, inHand := a.keeper.Rosters().PolicyIn(directory.LastSlot); inHand {
			a.round(ctx, &poll, newest.Roster)
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
	if adopted := a.keeper.adopted.Load(); adopted != nil && !a.keeper.file.Load().CoversPolicy() {
		a.log.Info("the relays have agreed on their files' settings, which now change only by `tollgate roster next`", "settings", adopted.Lines())
	}
}

func (a *Adopter) isDone() bool {
	_, agreed := a.keeper.In(directory.LastSlot)
	return agreed
}

func (a *Adopter) round(ctx context.Context, poll *stake.Poll, newest *config.Roster) {
	briefly := func(call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, survey.Patience)
		defer cancel()
		return call(ctx)
	}
	if briefly(a.table.ConfirmPolicy) == nil && a.isDone() {
		return
	}
	// Two followers have no session.
	votes := newest.Members().Votes(a.self)
	// A relay that has yet to change over cannot answer, and would only hold up the round.
	failing := a.mismatches()
	relays := slices.DeleteFunc(slices.Clone(newest.Relays), func(m config.Member) bool {
		return !votes && !m.Voter || failing[m.ID].Theirs < failing[m.ID].Ours
	})
	answers, names := map[roster.RelayID]string{}, map[roster.RelayID]string{}
	for _, m := range newest.Relays {
		names[m.ID] = m.Name
	}
	for i, reply := range a.files.Ask(ctx, survey.Patience, relays, struct{}{}) {
		if reply.Answer != nil {
			answers[relays[i].ID] = *reply.Answer
		}
	}
	own, _ := a.keeper.In(directory.LastSlot)
	tally := poll.Count(newest.Members(), own.Text(), answers)
	if tally.Adopt && votes && briefly(func(ctx context.Context) error { return a.table.AdoptPolicy(ctx, own.Text()) }) == nil {
		return
	}
	tally.Awaited = slices.DeleteFunc(tally.Awaited, func(id roster.RelayID) bool { return !votes && !newest.Members().Votes(id) })
	a.keeper.waiting.Store(new(describe(tally, own, names)))
}

func describe(tally stake.Tally, own *config.Policy, names map[roster.RelayID]string) string {
	list := func(ids []roster.RelayID) string {
		var some []string
		for _, id := range ids[:min(len(ids), namesShown)] {
			some = append(some, names[id])
		}
		if len(ids) > namesShown {
			some = append(some, fmt.Sprint(len(ids)-namesShown, " more"))
		}
		return strings.Join(some, ", ")
	}
	holders := map[string][]roster.RelayID{}
	for _, id := range slices.Sorted(maps.Keys(tally.Differ)) {
		holders[tally.Differ[id]] = append(holders[tally.Differ[id]], id)
	}
	var differences []string
	for _, text := range slices.Sorted(maps.Keys(holders)) {
		if theirs, err := config.ParsePolicy(text); err == nil {
			differences = append(differences, own.Contrast("here", theirs, "at "+list(holders[text])))
		}
	}
	switch {
	case len(differences) > 0:
		return "the relays' roster files differ: " + strings.Join(differences, "; ")
	case len(tally.Awaited) > 0:
		return fmt.Sprintf("the voters wait to compare roster files with %s, which must run this release or be removed by `tollgate roster next`", list(tally.Awaited))
	}
	return "the voters have yet to agree that every relay's roster file is the same"
}
