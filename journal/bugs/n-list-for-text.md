# `withdrawal_address = []` passed validation, and killed every relay that loaded it

**Found by** a tester of the operator's tools (a model), on running relays of 5c96102, from a lead.

**How it showed.** `roster validate` accepted the file, and all three relays panicked within a second of its being installed. `max_bid_eth = [5]` was read as a cap of 5 × 2^248 wei.

**Cause.** The TOML decoder fills an array type from a list without calling `UnmarshalText`, so keys, addresses and amounts skipped their checks. The relay later wrote the zero address out, and could not read it back.

**Fix.** `tomlfile.Parse` refuses a list or table wherever a value is read from text, in every file, and names the line.

**Test.** `TestAListOrTableIsNotTakenForText`, which failed before the fix.

**Failed attempts.** None.

**Cost.** Each file is parsed twice.
