package builderapi

import "github.com/attestantio/go-eth2-client/spec/phase0"

// Where a proposer sets its terms with a token or a signature, and where anyone reads them.
const (
	SetTermsPath    = "/relay/v1/proposer/terms"
	SignedTermsPath = "/relay/v1/proposer/signed_terms"
	ReadTermsPath   = "/relay/v1/data/proposer_terms"
)

// DisallowPath is where ultra sound gives its list of addresses, in the form that rbuilder reads.
const DisallowPath = "/ultrasound/v1/data/disallow"

// ProposerTerms is Tollgate's own container. Its last three fields have helix's names.
type ProposerTerms struct {
	Pubkey            phase0.BLSPubKey   `json:"pubkey"`
	Network           string             `json:"network" ssz-max:"256"`
	Timestamp         uint64             `json:"timestamp_ms,string"`
	Censoring         bool               `json:"censoring"`
	DisableOptimistic bool               `json:"disable_optimistic"`
	TrustedBuilders   []phase0.BLSPubKey `json:"trusted_builders" ssz-max:"64" ssz-size:"?,48"`
}

// UnmarshalJSON requires every field.
func (t *ProposerTerms) UnmarshalJSON(text []byte) error {
	type fields ProposerTerms
	return unmarshalWhole(text, (*fields)(t), "pubkey", "network", "timestamp_ms", "censoring", "disable_optimistic", "trusted_builders")
}

// SignedProposerTerms is signed in the domain of registrations.
type SignedProposerTerms struct {
	Message   *ProposerTerms      `json:"message"`
	Signature phase0.BLSSignature `json:"signature"`
}

// UnmarshalJSON requires every field.
func (s *SignedProposerTerms) UnmarshalJSON(text []byte) error {
	type fields SignedProposerTerms
	return unmarshalWhole(text, (*fields)(s), "message", "signature")
}
