package blocksim

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// Heze and Izar each add two lists of requests, and no method. reth's knows five and refuses a call with more, even if they are
// empty. Nothing tells what a node takes, so its answer decides.

var errRegistrations = errors.New("it cannot read post-quantum key registrations or deposits, and this block has some: send a block without them")

// otherHash is how nodes say that a payload does not have its block hash.
var otherHash = []string{"block hash mismatch", "blockhash mismatch", "incorrect blockhash"}

// submit sends a block to a node in a form that it takes: the one that it last took, and then the shortest first.
func (s *Simulator) submit(ctx context.Context, node int, request body) (err error) {
	forms := append(slices.Clone(request.earlier), request)
	needsNewLists := forms[0].form >= eth.Heze
	if at := slices.IndexFunc(forms, func(b body) bool { return uint32(b.form) == s.forms[node].Load() }); at > 0 {
		forms = slices.Concat(forms[at:at+1], forms[:at], forms[at+1:])
	}
	for i, form := range forms {
		if err = s.call(ctx, s.urls[node], form); !refusesForm(err) && (!needsNewLists || !droppedLists(err)) {
			if i > 0 {
				s.forms[node].Store(uint32(form.form))
			}
			return err
		}
	}
	if needsNewLists {
		return errRegistrations
	}
	return err
}

// refusesForm reports whether a node could not read a call.
func refusesForm(err error) bool {
	objection, objected := errors.AsType[*rpcError](err)
	return objected && objection.Code == invalidParams && !objection.isVerdict()
}

// droppedLists reports whether a node has skipped lists that it does not know. The relay has checked the block's
// hash, so a node that finds another has read another block, and its builder is not to blame.
func droppedLists(err error) bool {
	objection, objected := errors.AsType[*rpcError](err)
	return objected && slices.ContainsFunc(otherHash, func(phrase string) bool { return strings.Contains(strings.ToLower(objection.Message), phrase) })
}
