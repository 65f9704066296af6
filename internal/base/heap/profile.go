package heap

import "runtime"

// SampleSeldom has the heap's profile take one sample in 8 MiB, and not 16. Each walks a stack through tables that no cache has.
func SampleSeldom() { runtime.MemProfileRate = 8 << 20 }
