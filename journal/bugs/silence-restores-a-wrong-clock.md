# One wrong clock gave a payload away (fixed)

**Found by** a tester (a model), on running relays. It broke P6, in v0.6.1 and v0.7.0 too.

**How it showed.** A relay with a clock 3 s fast was paused for 2.3 s while it held a signed block, and published it 2.5 s before the slot. One with a slow clock, that reached the voters only by detours, published a block that came at 5.2 s. Others gave a false `too_late`.

**Cause.** Samples of peers' clocks expire after 2 s, and a relay with none went by its own clock, though it had just seen that to be wrong. Detoured replies gave no sample at all.

**Fix.** With no samples a relay keeps the last time that they gave, by its monotonic clock. It goes by its wall clock only while that stays within 1% of the time since. Detoured replies give rough samples, which count only while too few come directly.

A second tester broke the first version with two wrong clocks that were cut off together, and bore each other out. So a voter also keeps its time while it hears no quorum.

A third broke that version as the cut healed, since a quorum may be the two wrong clocks and one more. So silent voters' last clocks now count against a leap, and detoured ones count whenever clocks differ. That rule has unit tests, and no mutant.

**What is left.** One clock that is 70 ms fast, at a relay that has only detours, still released a payload 35 ms early. A detour's legs are uneven, which hides a clock as [a lopsided link does](../../docs/dev/conditions.md#when-links-hide-a-clock).

| Option | Result |
|---|---|
| Also take replies that waited out a pause | Failed `TestAReplyThatWaitedOutAPauseDoesNotSetTheClock` |
| Keep the wall clock, and let the doubt span both readings | Not built. Blocks are dated, and words given, by the time itself |

**The price.** If most clocks were wrong, a relay that is cut off as they are mended keeps the wrong time until it hears a peer.

**A changed test.** `TestSilentPeersLoseTheirSay` demanded the bug. It now demands that silent peers lose their say to any peer that is heard.

**Tests.** `TestTwoWrongClocksDoNotBearEachOtherOut`, `TestARelayThatHearsNobodyDoesNotGoBackToItsWrongClock` and `TestARelayThatStartsWithOnlyDetoursLearnsThatItsClockIsWrong`, each with a mutant.
