// Package hashes hashes many messages side by side, where one alone would leave most of a core idle (journal/payload-costs.md).
// The builder's client uses it, so it imports no other module.
package hashes

import "crypto/sha256"

// Job gives the message with some number, and where its hash goes. A nil place skips it.
type Job func(i int) (message []byte, sum *[32]byte)

// SHA256 does the jobs with numbers below count.
func SHA256(count int, job Job) {
	if count < 2 || !sha256InLanes(count, job) {
		for i := range count {
			if message, sum := job(i); sum != nil {
				*sum = sha256.Sum256(message)
			}
		}
	}
}
