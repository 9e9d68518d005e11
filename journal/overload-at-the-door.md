# Overload from many small callers

## The problem
At two and a half times their capacity from 300 unary gRPC callers, three nodes confirmed nothing, and still nothing 19 s after the surge. 300 Go clients got 47,000 `unknown` while the nodes refused 75 requests.
Only the Rust client protected a cluster. There were two causes.

- **Admission does not see such a load.** A lane takes 8,192 requests whatever their delay. Small calls use up the cores in sockets, TLS and HTTP/2 at 8,000 calls a second for each node, so that is a second's worth. Callers time out first, connect again and resend.
- **The hint was always 50 ms,** so each refused request came back a dozen times.

All figures are single runs of three nodes that share one core, with the generator on three others. The machine was crowded, and took 4 to 20% of that core. The build was `everyday`.
Unary callers run `bench --workload peak --callers 300`, which is a read for each transfer. The cluster confirms 11,200 a second at `--rate 12000`, and misses requests at 16,000. The surge is from 5,000 to 36,000.

## The limit
A refused unary call costs about 7 µs, nearly all in nghttp2 and the kernel, and a served one about 15 in an overload's large batches. Three times the capacity is 72,000 calls a second, which take half of the core if each comes only once.
So there is no room for any retry. That, and not the rule for letting calls in, decided the design.

## What was tried
Each row adds to the one before.

| | confirmed/s in the surge | afterwards |
|---|---|---|
| before | 13,000, and none from its sixth second | none within 6 s |
| A door at the thread's desk. The hint works off refusals at half speed, and doubles at most every 250 ms. Surge to 30,000 | 2,000 to 15,000 | missing for 6 s |
| A line far over its limit is not let in, even before it is late. Surge to 30,000 | 10,000 to 19,000 | missing for 6 s |
| The hint at a quarter of the speed. Surge to 36,000 | up to 28,000, and none from its tenth second | none within 6 s |
| The hint doubles every 100 ms | 400 to 13,000 | none within 6 s |
| **The connection's own task refuses, as it reads** | **8,900 to 12,600** | **nothing missed from 2 s on** |

The last step mattered most. With the door at the desk, the thread read every connection before it refused anything. One such round took up to 4 s, the calls had left the cache by then, and the pause ended the overload's memory.

Go clients open a stream for each batch. 100 of them, at one transfer to a batch, get about 7,000 a second. The surge is from 3,000 to 21,000.

| in the client | confirmed/s in the surge | longest wait 2 s after | unknown |
|---|---|---|---|
| before, with the old nodes | 3,500 to 25,000, after waits of 10 s | 2 s, or more | 378 |
| it sends five tries for four answers | 3,300 to 5,800 | 63 ms | 33 |
| **it gathers tries for 200 ms** | **16,600 to 22,400** | **236 ms** | **0** |

So holding requests back was the wrong answer to too many calls: it refused what larger batches could carry. The node now says which it is, `busy` or `lasting`, and the client has an answer to each.
60 Java clients confirmed 15,500 to 19,900 of 18,000 a second, against a cluster that began to refuse at 6,000.
60 Python clients could load only a cluster on a quarter of a core, which took 2,500 a second. Of 6,000 they confirmed 3,000 to 6,300, and missed nothing afterwards.

## Thought through, and not built
- **Backpressure alone,** by not reading or by fewer streams. It is free for the node, but the queue is then first in, first out in the caller. Every call reaches the node just before its deadline, and none is answered in time.
- **A limit on all calls under way.** Those that wait for a dead leader would fill it. So the door counts only the calls that no later one has overtaken.
- **Refusing a whole `Exchange` at its headers.** Released clients take that as unknown.

## Wrong guesses
- Part of one collapse was the generator's. All its calls share a task, and under tokio's budget for a task a backlog took quadratic time: 100 s for one surge. It also shed calls beyond 32,768 on a thread, which flattered the nodes. The first row above is with the mended generator.
- Reads first had a shorter target than writes at all times. On a slow cluster their usual latency is above that, so one refusal led to the next for ever. Now they give way only while writes are refused.
- A client probes a node that is quiet for 100 ms, which in an overload is after every call. It now leaves an overloaded node alone. That was not measured by itself.

## What it costs
- A burst of over a second at several times the capacity gets hints beyond its deadlines, and is partly refused. Before, it was either late or the start of a collapse.
- A node that dies while it is overloaded is noticed up to 1.5 s later.
- One connection that alone outruns its thread is never refused, since its backlog stays in its socket. No stock client is that fast.
- The rest of 40 ms for a refused connection is there for callers that retry at once. Its gain was not measured by itself.

## A flood of reads
One token's strong reads fill every turn of the lanes, and a payment takes eight turns. Nothing need be refused for its median to rise tenfold. An auditor's fixed rate would not do for payers' tokens, since a service that only reads may rightly need a whole idle cluster.
So a token that reads over 16 times as much as it pays shares a rate with its like, but only while the node has payers and a lane wants over 70% of a core. The rate follows that load.

Three nodes on two cores took 10,000 payments a second, and for 5 s 200,000 reads a second of 16 wallets each.

| | payers' median with no flood, ms | in its first second | in the others | reads served a second |
|---|---|---|---|---|
| before | 11 to 16 | 330 | 142 to 175 | 60,000 |
| now | 12 to 17 | 354 | 17 to 20 | 17,000 |

**The first second is no better,** since the load is known only 100 to 200 ms later, and by then the lanes have a backlog. Starting every reader at a low rate would mend that, and would refuse harmless bursts on idle nodes.
