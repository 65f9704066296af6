# Five kinds of file were misread (fixed)

**Found by** two testers (models), at 1dbe5a1b.

| File | What happened | Now |
|---|---|---|
| A validators' CSV with a row named `#1` | The row was taken for a comment, so its token was not revoked | It is refused with its line, since it may as well be a row that was commented out. The heading `#,pubkey` works |
| A fault file with CR line ends | It was read as one comment, and a violation passed | Any line end and byte order mark works |
| The deposit tool's folder, with post-quantum keystores | No key was opened | Those are passed over, and counted |
| A keystore with a damaged `iv`, which its checksum leaves out | Terms were signed by another key | The secret must be that of its `pubkey` |
| A password with a C1 control code | The library strips only codes of one byte | All are stripped, as EIP-2335 asks |

**Tests.** `TestValidatorsAreReadAsPoolsKeepThem`, `TestAFaultFileIsReadWithAnyLineEnds` and `TestKeystoresAreOpenedAsTheDepositToolWritesThem`.
