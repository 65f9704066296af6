package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// maxApproval lets members in every time zone answer over a weekend.
const maxApproval = 72 * time.Hour

// memberFlags name the relay at which a member acts on the chain of rosters.
type memberFlags struct {
	Config string `default:"tollgate.toml" help:"The config file of a running relay on this machine." placeholder:"FILE"`
}

// head returns the newest agreed roster, with its seats as they are, and the relay's settings.
func (f *memberFlags) head(ctx context.Context) (head *membership.File, settings *config.Relay, err error) {
	if settings, err = config.Load(f.Config); err != nil {
		return nil, nil, err
	}
	var link message.Link
	if err := status.Fetch(ctx, settings.AdminListen, "/roster", &link); err != nil {
		return nil, settings, fmt.Errorf("ask the relay at %s for its roster: %w", settings.AdminListen, err)
	}
	agreed, err := config.ParseRoster("the roster in force", link.Document)
	if err == nil {
		_, err = takeAdopted(ctx, settings, agreed)
	}
	if err == nil {
		head, err = agreed.File().Reseated(link.Seating)
	}
	return head, settings, err
}

// rostersOnDisk returns a relay's installed file, and the newest agreed roster in its data folder. Either may be nil.
func rostersOnDisk(configPath string) (installed *config.Roster, agreed *membership.File) {
	if settings, err := config.Load(configPath); err == nil {
		if installed, err = config.LoadRoster(settings.Roster); err == nil {
			agreed = installed.AgreedIn(settings.DataDir)
		}
	}
	return installed, agreed
}

// hasRelay goes by the peer key too, since a roster may have renamed the relay.
func hasRelay(file *membership.File, relay *config.Relay) bool {
	if keys, err := config.LoadKeys(relay.KeyFile); err == nil {
		if peer, _ := keys.Public(); slices.Contains(slices.Collect(maps.Values(file.Keys)), [32]byte(peer)) {
			return true
		}
	}
	return slices.Contains(slices.Collect(maps.Values(file.Names)), relay.Name)
}

// asEdited returns the text of an agreed roster, with the edits of any later file that waits at path.
func asEdited(head *membership.File, path string) ([]byte, error) {
	waiting, err := config.LoadRoster(path)
	if err != nil {
		fmt.Fprintf(os.Stderr, "No edits are taken from the installed roster: %v\n", err)
		return head.Document, nil
	}
	if waiting.Network() != head.Network || waiting.Version <= head.Version {
		return head.Document, nil
	}
	agreed, err := config.ParseRoster("the roster in force", head.Document)
	if err != nil {
		return nil, err
	}
	agreed.TakeEdits(waiting)
	text, err := agreed.Marshal()
	if err != nil {
		return nil, fmt.Errorf("the edits in %s do not fit version %d: %w", path, head.Version, err)
	}
	return text, nil
}

// checkOvertaken fails if a file that can no longer take over has other settings than the roster in force. Nothing shows which are the newer.
func checkOvertaken(head *membership.File, installed *config.Roster, path string) error {
	if installed.Network() != head.Network || installed.Version > head.Version {
		return nil
	}
	agreed, err := config.ParseRoster("the roster in force", head.Document)
	if err != nil {
		return err
	}
	lines := func() []string { return strings.Split(string(agreed.File().Document), "\n") }
	inForce := lines()
	agreed.TakeEdits(installed)
	own := lines()
	for len(own) > 0 && len(inForce) > 0 && own[0] == inForce[0] {
		own, inForce = own[1:], inForce[1:]
	}
	if len(own)+len(inForce) == 0 {
		return nil
	}
	first := func(lines []string) string {
		line, _, _ := strings.Cut(strings.TrimSpace(strings.Join(lines, "\n")), "\n")
		return line
	}
	return fmt.Errorf("%s has other settings than version %d, beginning with %q where that has %q\n"+
		"Save what `tollgate roster show` prints, compare the two, make the edits that you still want, and install that", path, head.Version, first(own), first(inForce))
}

// choose installs a roster, and gives the relay the operator's word for it in place of any other.
func (f *memberFlags) choose(ctx context.Context, path string, text []byte, word membership.Approved) (now membership.Progress, err error) {
	if err := installRoster(path, text); err != nil {
		return now, fmt.Errorf("install the roster: %w\nRun this as a user who may write beside %s. "+
			"Or put the file there first: the proposal before approving it, or what `tollgate roster show` prints to withdraw", err, path)
	}
	err = status.Change(ctx, f.Config, "/roster", word, &now)
	return now, err
}

// isInstalled spares a write, which a container's read-only mount would refuse.
func isInstalled(path string, text []byte) bool {
	there, err := config.LoadRoster(path)
	if err != nil {
		return false
	}
	same, err := there.Marshal()
	return err == nil && bytes.Equal(same, text)
}

func installRoster(path string, text []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil || isInstalled(path, text) {
		return err
	}
	// A roster holds no secret, and the relay's user may not be this one.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o644))
	if err != nil {
		return err
	}
	if _, err = file.Write(text); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

type rosterShowCmd struct{ memberFlags }

func (c *rosterShowCmd) Run(ctx context.Context) error {
	head, settings, err := c.head(ctx)
	if err != nil {
		if _, head = rostersOnDisk(c.Config); head == nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "The relay does not answer. This is the newest roster in its data folder, and the network may have a later one.")
		agreed, err := config.ParseRoster("the roster in force", head.Document)
		if err == nil {
			_, err = takeAdopted(ctx, settings, agreed)
		}
		if err != nil {
			return err
		}
		head = agreed.File()
	}
	text, err := asEdited(head, settings.Roster)
	if err == nil {
		_, err = os.Stdout.Write(text)
	}
	return err
}

type rosterApproveCmd struct {
	memberFlags
	Proposal string        `arg:"" help:"What 'tollgate roster next' printed."`
	For      time.Duration `default:"1h" help:"How long the approval stands, from now or from the file's first slot. At most 72h."`
}

func (c *rosterApproveCmd) Run(ctx context.Context) error {
	if c.For <= 0 || c.For > maxApproval {
		return fmt.Errorf("--for is %v, but must be above 0 and at most %v", c.For, maxApproval)
	}
	next, err := config.LoadRoster(c.Proposal)
	if err != nil {
		return err
	}
	head, settings, err := c.head(ctx)
	if err != nil {
		return err
	}
	// Nobody tells a relay that has left of later rosters, so it cannot check the one that adds it again.
	returns := next.Version > head.Version+1 && !hasRelay(head, settings) && hasRelay(next.File(), settings)
	if file := next.File(); file.Network != head.Network {
		return fmt.Errorf("%s is a roster of %+q, and this relay is in %+q", c.Proposal, file.Network, head.Network)
	} else if err := file.CanReplace(head); err != nil && file.Fingerprint != head.Listing().Fingerprint && !returns {
		return fmt.Errorf("%s cannot follow version %d, as %w\nMake it again from what `tollgate roster show` prints", c.Proposal, head.Version, err)
	}
	inForce, err := config.ParseRoster("the roster in force", head.Document)
	if err != nil {
		return err
	} else if err := next.CheckJoiners(inForce); err != nil && !returns {
		return err
	} else if err := c.checkMove(ctx, inForce, next); err != nil && hasRelay(next.File(), settings) {
		return err
	}
	text, err := latestEdit(next, c.Proposal, settings.Roster)
	if err != nil {
		return err
	}
	now, err := c.choose(ctx, settings.Roster, text, membership.Approved{Roster: next.Fingerprint(), For: c.For})
	if err == nil && now.Version >= next.Version {
		fmt.Printf("The file is installed, and the network has already agreed on version %d (%v).\n", now.Version, now.Fingerprint)
	} else if err == nil {
		fmt.Printf("This relay approves version %d (%v) until slot %d. Watch `tollgate status`.\n", next.Version, next.Fingerprint(), now.ApprovesUntil)
		describeChange(os.Stdout, inForce, next)
		warnOfBuilderKey(os.Stdout, settings, next)
	}
	return err
}

// latestEdit returns a proposal's text, or that of its installed copy if that has been edited since. A renewal must undo no edit.
func latestEdit(proposal *config.Roster, from, installed string) ([]byte, error) {
	text, err := proposal.Marshal()
	if err != nil || isInstalled(installed, text) || !modified(installed).After(modified(from)) {
		return text, err
	}
	if edited, err := config.LoadRoster(installed); err == nil && edited.Fingerprint() == proposal.Fingerprint() {
		fmt.Fprintf(os.Stderr, "%s is this roster with later edits, which stay. To undo them, copy %s over it.\n", installed, from)
		return edited.Marshal()
	}
	return text, nil
}

func modified(path string) (at time.Time) {
	if info, err := os.Stat(path); err == nil {
		at = info.ModTime()
	}
	return at
}

type rosterWithdrawCmd struct{ memberFlags }

func (c *rosterWithdrawCmd) Run(ctx context.Context) error {
	head, settings, err := c.head(ctx)
	if err != nil {
		return err
	}
	path := settings.Roster
	if approved, err := config.LoadRoster(path); err == nil && approved.Fingerprint() == head.Listing().Fingerprint && hasPolicyOf(approved, head) {
		return errors.New("this relay approves no change that has yet to be agreed: undo an agreed one with another\n" +
			"If its file was edited and its data folder is new, install what `tollgate roster show` prints at another relay")
	} else if err == nil {
		if err := checkOvertaken(head, approved, path); err != nil {
			return err
		}
	}
	text, err := asEdited(head, path)
	if err != nil {
		return err
	}
	if _, err = c.choose(ctx, path, text, membership.Approved{Roster: head.Listing().Fingerprint}); err == nil {
		fmt.Printf("This relay stays with version %d, unless the vote on its successor has begun. Watch `tollgate status`.\n", head.Version)
	}
	return err
}
