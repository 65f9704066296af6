# One codec between relays

**Problem.** Protocol messages had a positional codec, payload transfer, repair and the ledger had CBOR, and calls had hand-packed
bytes. The positional codec refused trailing bytes, so any new field broke a rolling upgrade.

Encode and decode together, with every field set and two items in each list (`go test ./internal/core/message -bench . -cpu 2`).
The machine was shared, and runs differ by up to a third.

| Option | Vote | Launch | State | Verdict |
|---|---|---|---|---|
| Positional, as it was | 0.3 µs, 36 bytes | 1.8 µs, 343 | 7.2 µs, 983 | Cannot gain a field |
| CBOR with field names | 0.8 µs, 63 bytes | 5.0 µs, 479 | 14 to 17 µs, 1,480 | A library, but the same State no longer fits one packet, and renaming a field silently zeroes it |
| Protocol Buffers, or CBOR with numbered keys | Not run | | | A second declaration, or a tag on every field of the core's own types |
| **Positional, each struct after its size** | 0.3 µs, 39 bytes | 1.3 µs, 355 | 5 to 6 µs, 1,020 | Chosen |

A struct's size costs one byte, and lets an older reader skip what it does not know and a newer one see what is absent. A kind's
tag is a hash of its type's name, so there is no numbered list to keep in order. The price is a rule: fields are added only at the end.

Unsafe field offsets would be faster than reflection, and were not built. A packet costs tens of microseconds in the kernel of a
small virtual machine, so the codec is already about 1% of a message's cost. Bytes matter more than time here, since they decide how many packets there are.
