# C9: a relay listed past epochs' proposers, or a dropped branch's

**Found by** a tester of real clients and a tester of delivery (models).

**How it showed.** With its node down for two epochs, a relay answered `validators` with 200 and no future slot. After a reorg of an epoch's last block, every relay named
the wrong proposers for the next epoch. For up to 3 s of each epoch, payment caps for the next got 503.

**Cause.** The last duties were served however old. The next epoch's were read again only when this epoch's changed, and polls ignored the epoch's start.

**Fix.** A relay without recent duties borrows a voter's, and refuses if its last list is from an earlier epoch. A reorg, a gap or a new dependent root has the next epoch
read again, and a poll falls at each epoch's start.

**Tests.** `TestPastEpochsDutiesAreRefusedUntilAPeerLendsItsOwn`, `TestAReorgHasTheNextEpochsDutiesReadAgain`, and `TestARelayWhoseNodeIsDownListsItsPeersProposers` on
running relays.

**Failed attempts.** None.

**Cost.** A few more requests for duties in each epoch.
