module github.com/tollgate-relay/tollgate/experiments/transports

go 1.26.8

require (
	github.com/quic-go/quic-go v0.66.0
	github.com/tollgate-relay/tollgate v0.0.0
	github.com/xtaci/kcp-go/v5 v5.7.6
)

require (
	github.com/flynn/noise v1.1.0 // indirect
	github.com/juju/ratelimit v1.0.2 // indirect
	github.com/klauspost/cpuid/v2 v2.4.1 // indirect
	github.com/klauspost/reedsolomon v1.14.2 // indirect
	github.com/pion/transport/v5 v5.1.4 // indirect
	github.com/pkg/errors v0.9.1 // indirect
	github.com/tjfoc/gmsm v1.4.1 // indirect
	golang.org/x/crypto v0.61.0 // indirect
	golang.org/x/net v0.65.0 // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/tollgate-relay/tollgate => ../..
