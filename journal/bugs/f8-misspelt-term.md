# F8: a misspelt term got 200 (fixed)

**Found by a model tester,** as a lead. `?trusted_builder=a&filtering=regional` set the filter and allowed every builder. With no right term beside it, it set nothing.

**Cause.** Unknown parameters were ignored, since a sidecar sends its relay's whole URL with every request.

**Fix.** Beside a token, a parameter that is neither a term nor `headerDelay`, `header_delay` or `id` is refused by name. The refusal of `X-Preferences` now names its member too. The registrations are stored all the same.
Guessing by likeness to a term was not chosen, as `builders=` is as wrong and looks like none.

**Test.** `TestAMisspeltTermIsRefusedByName`.

**Cost.** A sidecar with a token and a parameter of its own gets 400 until that is taken out.

Another tester (a model) found terms dropped with 200 in two more places: the body of a `POST` of terms, and a query whose token is followed by a second `?`. Both are refused now. See `TestTermsThatWouldBeDroppedAreRefused`.
