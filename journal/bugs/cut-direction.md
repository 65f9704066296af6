# The live page named the wrong direction of a new cut

**How it showed.** A tester (a model) cut a link one way, four times. For about 4.6 s the page said that it was cut both ways, and once for 0.6 s that it was cut the other way.

**Cause.** The page takes a relay's detour for a cut in its own direction. But both ends lose their replies, so both try a detour at first.

**Fix.** The page names a direction only once it has seen the same cut for 8 s. Having each relay say whether it still hears the other would need no timer, and was not built.
