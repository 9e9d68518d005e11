# The two ways of a unary call differed

**How it showed.** A transfer with a deadline of 100 ms was started a second later, when its message came that long after its headers. And a call with `grpc-encoding: gzip` and a plain message was paid if it came in one piece, but refused if it came in two.

**The cause.** A call that was not all there went the long way, through tonic. There the deadline began when the handler ran, and tonic checked the encoding, which the short way did not.

**The fix.** The deadline runs from when the node reads the headers (`crates/node/src/service/deadline.rs`). A call that names an encoding other than `identity` never takes the short way.

**What it costs.** A client that is set to compress is now told `UNIMPLEMENTED` for every call, and not only for those that are long or slow.

**The tests** are `a_deadline_runs_from_the_headers_however_late_the_message_comes` and `an_encoding_that_the_node_lacks_is_refused_on_both_ways`, in `crates/cli/tests/cluster/unary.rs`.
