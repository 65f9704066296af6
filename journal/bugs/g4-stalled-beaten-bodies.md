# G4: a gateway holds stalled bodies outside its bound

**How it showed.** A tester (a model) stalled 600 beaten, chunked bodies just before their end. The gateway took 681 MiB.

**Cause.** Each body that was being skipped had a buffer of 2 MiB, which nothing counted.

**Fix.** Sixteen such buffers can be in use. Any further body is skipped through 8 KiB, so 8,192 connections hold at most 96 MiB.

**Cost.** With more than sixteen beaten bodies at once, the rest take more system calls. That was not timed.

**Test.** `TestStalledBeatenBodiesHoldLittleMemory` failed before the fix.
