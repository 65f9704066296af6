package ingest

import (
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// verdicts tells a listed builder, or its gateway, what became of a bid.
func (a *API) verdicts(w http.ResponseWriter, r *http.Request) error {
	slot, blockHash, err := web.SlotAndHashIn(r, "block_hash")
	if err != nil {
		return err
	}
	var gateway *stream.Authorization
	builder, err := a.permitHolder(r, func(header string, now time.Time) (builder auction.PublicKey, err error) {
		builder, gateway, err = stream.CheckVerdictsPermit(header, slot, blockHash, now)
		return builder, err
	})
	if err != nil {
		return err
	}
	if !a.backend.ListsBuilder(builder) {
		return a.byTheList(auction.Refuse(auction.BuilderNotAllowed, "verdicts are kept only for listed builders: ask an operator to list %s", builder))
	}
	if err := a.checkAuthorization(gateway); err != nil {
		return err
	}
	var found *stream.Verdicts
	client := web.ClientOf(r)
	w.Header().Set("Cache-Control", "no-store")
	err = a.askingVerdicts.Run(r.Context(), client, func() (err error) {
		found, err = a.backend.Verdicts(r.Context(), slot, blockHash, builder, client.Sender())
		return err
	})
	if err == nil {
		return web.WriteJSON(w, found)
	}
	reply := a.mux.ReplyTo(err)
	if reply.Reason == auction.UnknownBid {
		reply.Status = http.StatusNotFound
	}
	reply.Write(w)
	return nil
}
