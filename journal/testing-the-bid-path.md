# Testing pacing, standbys and uploads

A tester (a model) that wrote none of these ran real relays on three builds, of which the last was 8188f308. It used the devnet's checker, and Go clients and gateways with checks of its own.
No acknowledged bid was lost, none was wrongly told `outbid`, and no wrong header was served.

| Tried | Seen |
|---|---|
| The best-placed region killed, frozen, cut off or slow in a burst, with firm, replaceable, pledged and staked bids | Every slot sold. With firm bids p99 was 171 to 289 ms, against v0.6.1's 178 to 474. A kill or freeze of that region cost 191 and 252, against 178 and 185 |
| Its scheduler or holders struck, on 15 relays | 10 of 10 slots sold, and no header refused, as with v0.6.1 |
| 26 slots of random faults | All sold. 3 headers of 690 refused, against none |
| The chosen relay frozen, killed, stalled, or sent nothing or spoilt bytes | A standby saved the bid in 88 to 392 ms, on links of 80 ms. Spoilt bytes were never saved |
| False claims at 500 a second, with payloads of 30 KB and 6 MB | Honest bids were saved in 113 ms at most, and 272 on crowded cores, where v0.6.1 took 305 |
| A delta cut off at five points, and a holder killed during one | The bid was saved when sent again, and read back whole |
| A delta that only names a rival's sources | `bad_payload`. Their owner's was saved |
| Six restarts on one port. v0.6.1's gateway, sending to three relays as one is struck | Nothing went wrong |
| Bids of 8 MB at 200 Mbit/s, and of 2 MB at 100 | Both builds sold 6 of 6 slots, and broke P4 and P5's 200 ms, which is S10. Proposers got 82 and 88% of the best bids, against 83 and 84 |

## Found, and not fixed

**Pledges make ties common on starved machines.** [R13's page](bugs/r13-tied-words.md#with-pledges-on-starved-machines) has the figures.

**A large bid waits when two nearby regions' disks fail.** A bid of 3 MB from eu-north, with the disks of us-east and eu-west failing, waited until it was outbid. Its value was everywhere after 1,210 and 1,209 ms in two runs, and after 525 in one of v0.6.1.
The cause was not traced. A retry now waits for up to 2 s if `seemsQueued`, which may be it.

## Second reading

| Change | Verdict |
|---|---|
| `TestBeatenAndSilentWantsAreDropped` | **Was weaker, and not listed.** Its beaten want had fallen silent too, so the package passed with that rule removed. Restored, and it now fails without the rule |
| `TestAGrantIsLentOnlyWhileTheRegionIsCalm` | **Was weaker.** It took a loan to any relay, and passed if the wrong one got it or the last was never ended. It now names the borrower, and fails on both |
| `TestAnUploadThatDoesNotEndHoldsTheRegionOnlyBriefly` | Its upload had grown from 8.4 to 20 MB, which was not listed. It now has both |
| The other tests of the scheduler, and that of large headers | As strict, in the controller's terms |
| The window's tests | They went with their rules. "Ignores one stall" now covers one late launch, where the old test lost five. Y8's test is stricter |
| `TestALargeBidIsNotSentAgainWhileQueuesExplainItsDelay` | **Weaker, with the rule.** A bid with no receipt from its own region is retried after 2 s, where under 500 ms was demanded |
| The test that carries S10's mark, at 55fd5ade | It is new, but was loosened twice. 200 Mbit/s was a plain case until it failed. And, not listed, `available` violations count as the expected failure, even a refusal in the calm slot that follows, which S10's row does not describe. While one case fails, the others check only their headers, the sale and safety |
| `TestBidsGoToASpareRegionIfThereIsRoom` | As strict, with the new test of useful regions |
| `FuzzPeerRequests` | As strict |
| The mutants of an endless upload and of a named root | Both were run, and are caught |
| `TestPiecesAreHandedOverAsTheyArrive`, `TestPiecesTravelWhileTheRestIsUploaded` | The first is stricter. The second allows neighbours two more hops, by design |
| Standbys and the send sockets | They only added tests |

## No time for

Standbys with pledged or staked bids were tried only under the devnet's load. Stripes were not tried with more than three relays a region, nor deltas of access lists that are cut off.
