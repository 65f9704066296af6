# X15: traces are lost within their period once a quorum has been replaced

**Open.** A model read it in the records. The answer is 410, and never part of a list.

**Cause.** Repair restores a row only with its bid.

**Judged on paper, and not built.** A refilled voter could fetch each old slot's whole list and vouch for that, with no change of the wire. In a region of seven it would then hold several times its share of a year's rows, which could fill its disk.
Holding only a share needs an audit of rows, or a third [kind of claim](../first-and-last-holders.md).

Nothing scrubs the archive either, and an unseated relay's own archive is out of reach.

**Test.** `TestTracesOutliveWipesInTurn` is expected to fail.
