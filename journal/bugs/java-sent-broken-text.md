# Java gave three names one wallet

**Who found it.** An outside check of 0.5.0.

**How it showed.** Two names that were cut inside a surrogate pair got the wallet of a third, which ended in `?`. Keys and references changed likewise.

**The cause.** Protobuf's Java encoder writes `?` for half of a pair. The other clients check first.

**The fix.** Names, classes, keys, metadata and references with such a half are `MALFORMED`. Currencies and cursors need no check, since a node rejects a `?` in them.

**The test** is `halfOfASurrogatePairIsNeverSent`.
