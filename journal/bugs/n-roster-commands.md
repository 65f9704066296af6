# Faults in the operator's commands and files

**Found by** testers (models), mostly by reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `roster approve` failed on a read-only mount, and as the systemd unit's user | It always wrote the file | It writes nothing if the file is installed, and a failure names that way | `TestApprovingTheInstalledFileWritesNothing` |
| It refused the file that adds a removed relay again, at that relay | Nobody tells a removed relay of later versions | Such a relay may skip versions. It has no vote | `TestOnlyARelayThatHasLeftMaySkipAVersion` |
| `roster refound` founded on a proposal's voters, who may hold no bids | `roster.toml` stands for both | With no `--from` it refuses a file that the folder has not seen agreed. `roster show` works at a stopped relay | `TestANetworkIsNotFoundedAgainOnAProposalByDefault` |
| `collateral_eth` could be written in gwei | It missed the check that caps have | It has that check | `slips_test.go` in `internal/ops/config` |
| Renewing an approval with the first file undid edits of the installed one | The proposal always replaced it | Of two files with one fingerprint, the one that was modified later stays | `TestRenewingAnApprovalUndoesNoEdit` |
| `terms addresses` took the first part of a JSON array that was cut short | Brackets counted as spaces | They must match | `TestAnArrayThatWasCutShortIsRefused` |
| A list in UTF-16 was "not a key" | Only TOML files were decoded | Lists are too | `TestAListInUTF16IsRead` |
| `/srv/$USER/data` was taken as written | Only a relative path's start was checked | An absolute path with `$` must exist | `slips_test.go` |
