package eth

import (
	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
)

// These live in packages that the builder client can import without go-ethereum.
type (
	// Fork is a version of Ethereum's consensus rules.
	Fork = submission.Fork
	// SecretKey is a BLS signing key.
	SecretKey = bls.SecretKey
	// Signature is a compressed BLS signature.
	Signature = bls.Signature
	// Domain keeps a signature made for one purpose from being valid for another.
	Domain = bls.Domain
)

// The supported forks, and the sizes of a submission's first parts.
const (
	Electra         = submission.Electra
	Fulu            = submission.Fulu
	Gloas           = submission.Gloas
	Heze            = submission.Heze
	Izar            = submission.Izar
	Newest          = submission.Newest
	SignedTraceSize = submission.SignedTraceSize
	PrefixSize      = submission.PrefixSize
)

// See the packages that these come from.
var (
	Forks          = submission.Forks
	ParseFork      = submission.ParseFork
	SplitSSZ       = submission.SplitSSZ
	JoinSSZ        = submission.JoinSSZ
	JoinSSZParts   = submission.JoinSSZParts
	GenerateKey    = bls.GenerateKey
	KeyFromSeed    = bls.KeyFromSeed
	ParseSecretKey = bls.ParseSecretKey
	Verify         = bls.Verify
	VerifyOnce     = bls.VerifyOnce
)
