// Package aging tests what becomes of old bids. It runs real stores, repairers, archives and ledgers on a fake clock, under seeded faults.
//
// A seed fixes the faults and their order, but not the order of goroutines.
package aging
