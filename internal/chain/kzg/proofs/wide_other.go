//go:build !amd64

package proofs

func newWide() Verifier { return nil }
