# R11: any past date bound a relay that had just been held up (fixed)

**How it showed.** On a noisy host, 11 to 14% of requests with a skewed date were refused.

**Cause.** For 400 ms after a timer was 15 ms late, a relay took every old date for a request that it had been slow to read. It had forgotten that date's winner, so it refused.

**Fix.** A relay allows only for the time since the hold-up began. It does so for four times the hold-up's length, up to 400 ms, since it may still be catching up. After a 20 ms hold-up, a date that is a second old is taken for a wrong clock.

**Not chosen.** The kernel's word on a request's age is not enough alone. It dates a connection's last bytes, which may be a later request's, and only Linux gives it.

**Test.** `TestAHoldUpBindsOnlyTheDatesThatItCouldHaveLeftUnread` failed before the fix. The share of refusals was not measured again on running relays.

This rule has since been replaced: [every date binds](../every-date-binds.md).
