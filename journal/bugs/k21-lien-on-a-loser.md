# K21: a lien outlasts a block that lost its slot

**How it showed.** On five running relays a tester's proposer signed a second block, which all refused as an equivocation. Two minutes later all still listed it as sold, with no verdict.

**Cause.** A voter takes the lien before it looks at the claim, and only a verdict or an import ends one.

**Next to try.** Discharge it once a block with another payload is published for the same turn. Another root is not enough, since two signed blocks can share one payload.
