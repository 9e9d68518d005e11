# A paused node started a request that had expired in its socket

**Who found it.** A tester of the HTTP API.

**How it showed.** A node was paused for 700 ms, while a transfer with a timeout of 500 ms waited in its socket. It then confirmed that transfer.

**The cause.** A call's deadline ran from when the node read it. Only a stream's batches say when they were sent.

**The fix.** The kernel knows when a connection's last bytes came (`TCP_INFO`), and that time comes off the deadline, over HTTP and gRPC alike (`node/src/port/arrival.rs`).
To ask at every read would add a system call to each request. So a socket asks at its first read, and when its thread has read nothing for 50 ms. A busy thread never asks.

**What is left.** The kernel tells only of the newest bytes. If the caller sends more during the pause, the earlier request's wait counts from then.

**The cost.** One reading of the clock for each read of a socket, and a system call for each request of a thread that is nearly idle.

**The test** is `a_paused_node_starts_no_request_that_expired_in_its_socket`.
