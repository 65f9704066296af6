package load

import (
	"net"

	"github.com/tollgate-relay/tollgate/internal/gateway"
)

// These open every socket of a run, so that tests can put them in memory.
var (
	dial   = (&net.Dialer{Timeout: dialTimeout}).DialContext
	listen = gateway.Listen
)
