# Messages grew far beyond their charge when they were decoded

**How it showed.** An auditor sent transfers of two million empty legs, and did not end the calls. It also asked reflection for a symbol of 4 MiB, and did not read the answer. Each cost a node over 2 GiB.

**The cause.** A message was charged twice its length. But two bytes are an empty leg of 16 or an empty string of 24, and the role was checked only after decoding.
Reflection's error quoted the symbol, escaped to three times its size, in a trailer that was not charged.

**The fix.**
- A call's role is checked by its path, before its message is read (`crates/node/src/service/methods.rs`).
- The codec counts a transfer's legs and a batch's strings before it decodes them (`crates/api/src/codec.rs`). Too many legs are `LEG_COUNT`, and too many strings a malformed batch, as before.
- Reflection and the operator's calls are charged nine times a message's length. An opening is also charged for the wallets that it names, since 30 bytes can name a million.
- The text of an error is cut off at 2 KiB, and charged until it is sent.

A size limit for each method would have been simpler. But it would have changed the answers to long requests, such as `REFERENCE_TOO_LONG` and `OVERSIZED`, and refused valid ones with unknown fields.

**What it costs.** One more pass over a message's fields, which skips packed columns whole. One connection has room for four of the largest openings at once, and for about 700 streams of reflection.

**The tests** are `empty_legs_and_strings_are_not_decoded`, `a_message_that_would_grow_gets_its_usual_answer_and_an_error_quotes_little` and `an_opening_is_charged_for_the_wallets_that_it_names`, in `crates/cli/tests/cluster/memory.rs`.
