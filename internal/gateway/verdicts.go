package gateway

import (
	"net/http"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	wire "github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// verdicts asks what became of a bid, in the builder's name. A gateway with several keys must be told which.
func (g *Gateway) verdicts(w http.ResponseWriter, r *http.Request) error {
	slot, blockHash, err := web.SlotAndHashIn(r, "block_hash")
	if err != nil {
		return err
	}
	login := g.config.Logins[0]
	if query := r.URL.Query(); query.Has("builder_pubkey") || len(g.config.Logins) > 1 {
		key, err := eth.ParsePublicKey(query.Get("builder_pubkey"))
		if err != nil {
			return web.Invalid("?builder_pubkey, which names one of this gateway's builders", err)
		}
		a, err := g.accountFor(key)
		if err != nil {
			return err
		}
		login = g.config.Logins[slices.Index(g.accounts, a)]
	}
	return g.passOn(w, r, wire.SignVerdictsPermit(login.Key, login.Authorization, slot, blockHash, time.Now().Add(wire.MaxPermitLife/2)))
}
