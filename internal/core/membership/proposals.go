package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A proposal is a roster that is not known to be in the chain. Once a relay has run one, it may be chosen
// whatever the operators do next. So the relay keeps its document, and all that it did under it, until the chain has
// passed it. It runs one at a time, the candidate, and sets the others aside.

// maxAside bounds the proposals that are set aside.
const maxAside = 8

// wanted returns the roster that should take over next, if any. One that a voter has accepted comes first, as it may have
// been chosen. Seats move next, since that is soon done, and an operator's file may wait for days.
func (l *Epochs) wanted() *File {
	latest := l.latest()
	if latest == nil {
		return l.installed
	}
	switch accepted := l.proposed(latest, latest.Paxos.Accepted); {
	case accepted != nil:
		return accepted
	case l.reseated != nil && l.reseated.follows(latest.File):
		return l.reseated
	case l.installed.Version > latest.Version:
		return l.installed
	}
	return nil
}

// proposed returns the roster to which another would hand over, if this relay has its document.
func (l *Epochs) proposed(before *epoch, handover paxos.Handover) *File {
	if handover.To == 0 {
		return nil
	}
	for _, t := range slices.Concat(l.list, l.aside) {
		if t.Fingerprint == handover.To && t.follows(before.File) {
			return t.File
		}
	}
	if file, err := before.Reseated(handover.Seating); err == nil && file.Fingerprint == handover.To && file.follows(before.File) {
		return file
	}
	return nil
}

// takeUpWanted makes the wanted roster the candidate. A network's first needs no agreement, and begins the chain.
func (l *Epochs) takeUpWanted() {
	file := l.wanted()
	if c := l.candidate(); c != nil && (file == nil || c.Fingerprint != file.Fingerprint) {
		l.setAside(c)
	}
	switch {
	case file == nil || l.find(file.Fingerprint) != nil:
	case file.isFirst():
		l.chain = chain{links: []Link{{file, Undecided}}}
		l.add(Epoch{File: file}, node.Durable{})
	default:
		l.add(Epoch{File: file, From: Undecided}, l.inheritance(file))
		l.unsaved = true
	}
}

func (l *Epochs) setAside(c *epoch) {
	l.remove(c)
	c.node, l.aside = nil, append(l.aside, c)
	if len(l.aside) > maxAside {
		l.aside = slices.Delete(l.aside, 0, 1)
		l.disinherit()
	}
}

// takeBack returns what this relay did under a roster that it set aside, and forgets that it did so.
func (l *Epochs) takeBack(fingerprint roster.Fingerprint) (done node.Durable) {
	if at := slices.IndexFunc(l.aside, func(t *epoch) bool { return t.Fingerprint == fingerprint }); at >= 0 {
		done = l.aside[at].Durable
		l.aside = slices.Delete(l.aside, at, at+1)
	}
	return done
}

// passed reports whether a roster can never be in hand again.
func (l *Epochs) passed(file *File) bool {
	return l.list[0].decided() && l.list[0].Compare(file) >= 0 || l.superseded(file)
}
