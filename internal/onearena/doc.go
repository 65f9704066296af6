// Package onearena makes all threads share one arena of glibc's malloc. Importing it is enough.
//
// Pebble takes its caches from malloc, on whichever thread a goroutine happens
// to run. By default each thread has its own arena, and what is freed in one is
// of no use to the others, so resident memory creeps up to several times the
// caches' size. Go's memory limit does not count it.
package onearena
