# How builders send blobs ahead

**Problem.** A new blob was uploaded, checked and copied only once a bid with it was granted, although builders have it earlier.

| Option | Into a relay with 40 builders, for each public blob | Catch |
|---|---|---|
| Each builder pushes the bytes | 5.5 MB at once, or 88 ms of the link | Floods the link, in the burst too |
| Offer by name, and skip anything that the relay holds | 137 KB | A builder could test for others' private blobs |
| **Offer by name, and skip what another builder has sent ahead** | 137 KB | One round trip inside the region |

The sizes are arithmetic, and only the last option was built. It reuses a bid's ask, upload and answer, so it needs one new record.
Sending ahead is the builder's choice to let others see that the blob is known. The welcome says whether blobs are taken,
because older relays close a stream on an unknown record.

**What was wrong at first.** Every offer had a goroutine, so its answer could follow the ask for a bid sent just after it, and that
upload then carried all nine blobs. The load also offered a blob only with a builder's first bid that had it. On separate
machines small builders' first uploads took 20 to 50 ms, against 8 for others. A blob that the relay holds is now answered in
order, and the load offers blobs when they appear.

## Consent to firm bids

rbuilder (4f2ed9e, `mev_boost/mod.rs`) always asks for cancellations, and its settings can add only `Authorization`, `X-Builder-Id`
and `X-Api-Token`. Ignoring the query would bind builders unawares. Consent uses the last header, since a proxy is likelier to need the first,
or a flag in the builder's listing.
