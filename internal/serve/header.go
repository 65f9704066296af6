package serve

import (
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

func (a *API) status(http.ResponseWriter, *http.Request) error {
	if err := a.backend.Ready(); err != nil {
		return auction.Refuse(auction.Unavailable, "%v", err)
	}
	return nil
}

func (a *API) getHeader(w http.ResponseWriter, r *http.Request) error {
	slot, parent, err := web.SlotAndHashIn(r, "parent_hash")
	if err != nil {
		return err
	}
	proposer, err := eth.ParsePublicKey(r.PathValue("pubkey"))
	if err != nil {
		return web.Invalid("pubkey", err)
	}
	wantsSSZ, err := web.AcceptsSSZ(r)
	if err != nil {
		return err
	}
	bid, err := a.backend.Header(r.Context(), auction.Key{Slot: slot, Parent: parent}, proposer, sentAt(r))
	switch {
	case err != nil:
		return err
	case bid == nil:
		w.WriteHeader(http.StatusNoContent)
	case wantsSSZ:
		web.WriteVersioned(w, bid.Fork, wantsSSZ, bid.SSZ())
	default:
		web.WriteVersioned(w, bid.Fork, wantsSSZ, bid.JSON())
	}
	return nil
}

// sentAt reads Date-Milliseconds. The header is a hint, so a proposer that
// garbles it is served as one that left it out.
func sentAt(r *http.Request) time.Time {
	milliseconds, err := strconv.ParseInt(r.Header.Get("Date-Milliseconds"), 10, 64)
	if err != nil || milliseconds <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}
