package relay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
)

const actsPatience = 2 * time.Second

// sign puts this member's name to a command, before that runs.
func (r *Relay) sign(ctx context.Context, command, detail string) error {
	return r.preferences.LeaveAnyway(ctx, preferences.Trace{Member: r.setup.Self.Name, At: r.networkTime(), Command: command, Detail: detail})
}

// signRefused lists a command that fails before it begins, even if it has used up its time. It returns the cause.
func (r *Relay) signRefused(ctx context.Context, command, detail string, cause error) error {
	return errors.Join(cause, r.sign(context.WithoutCancel(ctx), command, detail+"; refused"))
}

func (r *Relay) changeBuilder(ctx context.Context, c status.BuilderCommand) (status.BuilderRow, error) {
	return c.Run(ctx, r.builders, r.setup.Self.Name, r.signAsMember)
}

func (r *Relay) resumeStake(ctx context.Context, _ struct{}) (onchain.Stake, error) {
	detail := "the stake had not stopped"
	s := r.treasury.Status()
	if s.Stopped != "" {
		detail = s.Stopped
	}
	if s.Stray > 0 {
		detail += fmt.Sprintf("; accepts the stray block of slot %d", s.Stray)
	}
	if err := r.signAsMember(ctx, "resume-stake", detail); err != nil {
		return onchain.Stake{}, err
	}
	return r.treasury.Resume(ctx)
}

// signApproval names what a roster changes, since its file may never take over.
func (r *Relay) signApproval(ctx context.Context, word membership.Approved) error {
	before, next := r.home(), r.rosterFile.Load()
	detail := []string{fmt.Sprintf("version %d (%v)", next.Version, word.Roster)}
	if word.For == 0 {
		return r.sign(ctx, "roster withdraw", "back to "+detail[0])
	}
	if err := next.CheckNewRegions(before.Regions); err != nil {
		return err
	}
	return r.sign(ctx, "roster approve", strings.Join(append(detail, next.ChangesFrom(before)...), "; "))
}

func (r *Relay) serveActs(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), actsPatience)
	defer cancel()
	var report status.Acts
	err := r.preferences.CatchUp(ctx)
	if err != nil {
		report.Doubt = "this relay could not compare its copy with a quorum's: " + err.Error()
	}
	if report.Acts, err = r.preferences.Traces(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	status.WriteJSON(w, report)
}
