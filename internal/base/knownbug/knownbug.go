// Package knownbug marks a test as expected to fail, for a bug that is listed in docs/known-issues.md.
package knownbug

import "testing"

// Expect ends a test of the open bug id. breach is what the test saw go wrong, or nil if the product did right.
// The test is skipped while the bug shows, and fails once it is gone, so that the mark cannot outlive it.
func Expect(t testing.TB, id string, breach error) {
	t.Helper()
	if breach == nil {
		t.Fatalf("known bug %s did not show: if it is fixed, make this an ordinary test and take it out of the known issues", id)
	}
	t.Skipf("expected failure, known bug %s: %v", id, breach)
}
