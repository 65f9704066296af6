# A huge `bulk_mbit` overflowed

**Found by** a tester (a model), by reading the code. It was not played on a relay.

**Cause.** The setting had no upper bound, and is multiplied by a million.

**Fix.** A value over a billion is refused with the other mistakes in `tollgate.toml`. The table of mistakes in `internal/ops/config/config_test.go` has it.

**Cost.** None.
