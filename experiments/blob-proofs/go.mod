module github.com/tollgate-relay/tollgate/experiments/blob-proofs

go 1.26.8

require (
	github.com/consensys/gnark-crypto v0.18.0
	github.com/crate-crypto/go-eth-kzg v1.5.0
	github.com/ethereum/c-kzg-4844/v2 v2.1.8
	github.com/ethereum/go-ethereum v1.16.9
	github.com/stretchr/testify v1.11.1
	golang.org/x/sync v0.12.0
)

require (
	github.com/bits-and-blooms/bitset v1.20.0 // indirect
	github.com/davecgh/go-spew v1.1.1 // indirect
	github.com/holiman/uint256 v1.3.2 // indirect
	github.com/pmezard/go-difflib v1.0.0 // indirect
	github.com/supranational/blst v0.3.17 // indirect
	golang.org/x/sys v0.36.0 // indirect
	gopkg.in/yaml.v3 v3.0.1 // indirect
)
