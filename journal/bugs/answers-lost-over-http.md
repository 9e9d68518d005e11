# Answers over HTTP were missing, or read as unknown

**Who found it.** An outside check of 0.5.0. A tester noticed the silent lines.

**How it showed.** An opening had no `status`. A 413 was lost in a reset. A caller that closed its sending side got nothing, and one that sent `Expect` over HTTP/2 waited for 15 s. An answer in lines wrote nothing while the node worked. The guide said to resume with `after_cursor`, which repeats rows under `newest_first`.

**The cause.** Only a transfer's reply counted as a write's. HTTP/1.1 closed with the body unread, and had hyper's `half_close` off. HTTP/2 did not keep `Expect`.

**The fix.** Each is mended where it arose. Both protocols now discard the rest of a body, for at most 15 s. The guide names `before_cursor`.
One case cannot be mended in a node: if a proxy retries a `POST`, the node cannot know of the first try, and its refusal hides that try's outcome.

**The tests.** `crates/cli/tests/cluster/http_answers.rs`, and `a_long_answer_can_be_parsed_only_when_it_is_whole`.

**The cost.** A node learns that a caller over HTTP/1.1 has gone only at its next write. A line of JSON may begin with spaces.
