# Clients kept a node's old address, or dropped the one that they were given

**Who found it.** The authors, by reading, and an outside check of 0.5.0.

| how it showed | cause | fix |
|---|---|---|
| After `set NAME.host`, a running client never reached that node again. | All five took addresses only for new nodes. | They take every address of a newer list. |
| `bench` failed behind a balancer, and `backup` took no address. | Each caller had to hand the addresses to its client, and only the ledger's commands did. | The fetched cluster file carries them, so every client that is made from it has them. |
| A forked Python worker that had made no call found no node after all were replaced. | It follows nothing before its first call. | Its parent writes each list into anonymous shared memory, which needs no descriptor and no thread in the worker. |
| Nodes over 1.2 s of round trip apart never connected. | A call was given up after 1.2 s, so that a healed partition is soon noticed. | A new try begins then, beside the old ones. The handshake's time, and that in which two calls count as crossed, grow with the round trip. |

**A wrong first thought** was to overwrite the address in every client. But a Rust or Python client may have a file that names a forwarded port, which the nodes do not know. So those two try both addresses in turn.
The others keep an address that they were given as a seed.

**What is left.** A worker whose parent has ended follows nothing until its first call. Nodes over 3 s of round trip apart do not connect.

**The cost.** A Python client reserves 4 MiB of addresses, and uses a page. A call to a silent peer has up to three sockets.

**The tests** are `test_a_client_follows_a_node_to_its_new_address` in the conformance suite, `a_running_client_follows_every_node…`, `bench_and_backup_keep_the_address…`, `test_an_idle_worker_pays_after…` and `a_far_peer_is_reached…`.
