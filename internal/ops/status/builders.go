package status

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
)

// BuilderCommand is the body of POST /builders.
type BuilderCommand struct {
	// Action is add, remove, block, unblock or reinstate.
	Action string `json:"action"`
	// Builder needs only its key, except to be added.
	Builder config.Builder `json:"builder"`
	Reason  string         `json:"reason,omitempty"`
}

const maxText = 200

// Run carries out the command at a relay, and returns the builder's standing once a quorum has stored it.
func (c BuilderCommand) Run(ctx context.Context, list *builders.List, relay string, sign func(ctx context.Context, command, detail string) error) (row BuilderRow, err error) {
	// The tag keeps this decision apart from an equal one that was withdrawn unknown to this relay.
	note := fmt.Sprintf("%s (at %s, %s, %.6s)", cmp.Or(c.Reason, "no reason given"), relay, time.Now().UTC().Format(time.DateOnly), rand.Text())
	d := trust.Decision{Builder: auction.PublicKey(c.Builder.Key), Note: note}
	choose := func(book *trust.Book) []trust.Entry { return book.Withdraw(d.Builder, d.Kind) }
	enact := func(book *trust.Book) []trust.Entry { return book.Enact(d) }
	switch c.Action {
	case "add":
		d.Kind, d.Terms, choose = trust.Listing, c.Builder.Terms(), enact
	case "block":
		d.Kind, choose = trust.Block, enact
	case "remove":
		d.Kind, choose = trust.Removal, func(book *trust.Book) []trust.Entry { return book.Remove(d.Builder, note) }
	case "unblock":
		d.Kind = trust.Block
	case "reinstate":
		d.Kind, choose = trust.Suspension, func(book *trust.Book) []trust.Entry { return book.Reinstate(d.Builder) }
	}
	if d.Kind == "" || d.Builder == (auction.PublicKey{}) || len(c.Builder.Name) > maxText || len(c.Reason) > maxText {
		return row, fmt.Errorf("a command needs a known action and the builder's key, and takes a name and a reason of up to %d bytes", maxText)
	}
	if err := sign(ctx, "builders "+c.Action, c.describe()); err != nil {
		return row, err
	}
	err = list.Decide(ctx, choose)
	list.Read(func(book *trust.Book) { row = rowOf(book, d.Builder) })
	return row, err
}

func (c BuilderCommand) describe() string {
	b := c.Builder
	parts := []string{auction.PublicKey(b.Key).String()}
	if terms := b.Terms(); c.Action == "add" {
		parts = append(parts, fmt.Sprintf("as %q, with %s ETH of collateral, up to %s ETH unsimulated", b.Name, config.Ether(terms.Collateral), config.Ether(cmp.Or(terms.MaxBid, trust.DefaultMaxBid))))
	}
	if b.FirmBids {
		parts = append(parts, "firm bids")
	} else if b.FirmBefore.Duration > 0 {
		parts = append(parts, fmt.Sprintf("firm from %v before the slot", b.FirmBefore))
	}
	if c.Reason != "" {
		parts = append(parts, c.Reason)
	}
	return strings.Join(parts, "; ")
}

// BuilderReport is the body of GET /builders.
type BuilderReport struct {
	Builders []BuilderRow `json:"builders"`
	// Differences are those between this relay's roster file and what is in force.
	Differences []string `json:"differences"`
	// Differing and Silent name the relays whose lists are not known to be the same as this one's.
	Differing []string `json:"differing_relays"`
	Silent    []string `json:"silent_relays"`
}

// BuilderRow is one builder's standing.
type BuilderRow struct {
	config.Builder
	Listed bool `json:"listed"`
	// Blocks and Suspensions say why the builder is banned.
	Blocks      []string `json:"blocks,omitempty"`
	Suspensions []string `json:"suspensions,omitempty"`
	Account
}

// ReportBuilders describes every builder, and compares a relay's list with every other's.
func ReportBuilders(list *builders.List, coop Coop) BuilderReport {
	own := list.Summary()
	report := BuilderReport{Differences: own.Differences}
	for _, reply := range coop {
		if reply.Answer == nil {
			report.Silent = append(report.Silent, reply.Relay)
		} else if reply.Answer.BuildersDigest != own.Digest {
			report.Differing = append(report.Differing, reply.Relay)
		}
	}
	list.Read(func(book *trust.Book) {
		for _, key := range book.Builders() {
			report.Builders = append(report.Builders, rowOf(book, key))
		}
	})
	return report
}

func rowOf(book *trust.Book, key auction.PublicKey) BuilderRow {
	notes := func(kind trust.Kind) (notes []string) {
		for _, e := range book.InForce(key, kind) {
			notes = append(notes, trust.Printable(e.Note))
		}
		slices.Sort(notes)
		return notes
	}
	s := book.Standing(key)
	row := BuilderRow{Listed: s.Listed, Blocks: notes(trust.Block), Suspensions: notes(trust.Suspension)}
	row.Builder = config.Builder{Name: s.Name, Key: config.PublicKey(key), FirmBids: s.FirmBids, FirmBefore: config.Lead{Duration: s.FirmBefore}}
	if s.Listed {
		row.MaxBid = new(config.Ether(s.MaxBid))
	}
	if s.Collateral != (auction.Value{}) {
		row.Collateral = new(config.Ether(s.Collateral))
	}
	row.Account = accountOf(book, key)
	return row
}

// Write prints the report for a person.
func (r *BuilderReport) Write(out io.Writer) error {
	if err := WriteBuilders(out, r.Builders...); err != nil {
		return err
	}
	fmt.Fprintln(out)
	for _, difference := range r.Differences {
		fmt.Fprintln(out, "NOTE:", difference)
	}
	if len(r.Differing) > 0 {
		fmt.Fprintln(out, "DIFFERENT at:", strings.Join(r.Differing, ", "))
	}
	if len(r.Silent) > 0 {
		fmt.Fprintln(out, "NO ANSWER from:", strings.Join(r.Silent, ", "))
	}
	if len(r.Differing)+len(r.Silent) == 0 {
		fmt.Fprintln(out, "Every relay has this list.")
	}
	return nil
}

// WriteBuilders prints a line for each builder.
func WriteBuilders(out io.Writer, rows ...BuilderRow) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "KEY\tNAME\tSTANDING")
	for _, row := range rows {
		var standing []string
		if len(row.Blocks) > 0 {
			standing = append(standing, "BLOCKED: "+strings.Join(row.Blocks, ", "))
		}
		if len(row.Suspensions) > 0 {
			standing = append(standing, "SUSPENDED: "+strings.Join(row.Suspensions, ", "))
		}
		if row.Listed {
			standing = append(standing, fmt.Sprintf("listed, up to %s ETH unsimulated", row.MaxBid))
		}
		if row.FirmBids {
			standing = append(standing, "accepts firm bids")
		} else if row.FirmBefore.Duration > 0 {
			standing = append(standing, fmt.Sprintf("accepts firm bids from %v before the slot", row.FirmBefore))
		}
		standing = append(standing, row.describeCollateral()...)
		fmt.Fprintf(w, "%#x\t%s\t%s\n", row.Key[:], row.Name, cmp.Or(strings.Join(standing, "; "), "not listed"))
	}
	err := w.Flush()
	for _, row := range rows {
		row.writeEvidence(out)
	}
	return err
}
