# Events to Kafka and webhooks

## The problem

A fraud team reads Kafka or takes webhooks. With only `feed`, each had to write a consumer and keep its cursor in a second database.

## The Kafka library

Each was built alone, in the tests' profile.

| option | CPU to build | disk | verdict |
|---|--:|--:|---|
| `rdkafka`, which builds librdkafka from C | 35 s | 103 MB | Chosen. Its transactions are those that most other languages use. |
| `kafka-protocol`, with a producer of our own | 74 s | 167 MB | It would have had TLS from rustls. But it builds more slowly, and we would own the protocol's hardest part. |

I had guessed the opposite order of build times. The price is TLS: librdkafka wants OpenSSL, which every node's host would then need. So TLS and SCRAM are behind the feature `kafka-tls`. It was tried once, against a broker with TLS and no SCRAM, and CI does not build it.

## Where the cursor goes

A consumer group's offsets can be committed in a transaction and can carry text. But Kafka forgets them after a week without members, and a sink that had been off for that long would start over.
So cursors are records in a compacted topic, as Kafka Connect's are.

Parts share that topic, and a reader of committed records stops at the oldest open transaction. If that is another part's, the sink's own last cursor is hidden behind it, and events would come twice.
So it waits until the stable offset has passed the end that it first saw. A test holds a transaction open for this.

## Once, and in order for each wallet

An event has several wallets and a record has one partition. Both hold at once only in a topic of one partition, which is what the sink creates. `--by wallet` writes a record for each wallet instead.
With `--part`, a wallet's credits come through several processes, so that combination is refused.

## What went wrong

- **A sink never started while another part was busy.** It read the cursors until the library reported the end. With a new record every 100 ms, no fetch came back empty, so it never did. The test of crashes passed once and then hung on a busier host. The sink now stops at the offset that it waited for, and a test of its own fails every time without that.
- **A sink exited if the broker died while it read its cursor.** It now waits, as it does later on.
- **`--after now` could leave a gap.** A webhook that was down got the first events, the sink was killed, and its restart took a new "now". This was found by reading. The start is now saved before anything is delivered.
- The library logs each failed connection twice, many times a second. It is held to one warning in 5 s.

## Measured

Three nodes, the broker, the sink and the load shared three cores of a busy host, in the tests' profile.

- Beside `bench --workload peak --rate 30000`, a reader got each transaction's cursor 0.11 s after that cursor's time at the median, and 0.32 s at worst, over 126 transactions.
- A backlog of 600,000 events took 4.4 and 3.6 s, the start included, which is 138,000 and 166,000 a second. The sink used 2.7 s of CPU. Printing the same feed took 2.5 s.
- A webhook on loopback that did nothing took 100,000 events in 0.8 s.

Later `checkers/integrations/run --timings kafka` offered `peak` at 120,000 a second for 12 s, once, on 32 cores whose load average was about 120. The lag is the age of each transaction's first event when a reader in Python got it.

| | median | worst |
|---|--:|--:|
| `--by event`, the default | 0.25 s | 0.91 s |
| `--by wallet`, which writes 2.3 times as many records | 2.85 s | 5.89 s, and growing |

So `--by wallet` fell behind there, although it had stayed within 0.45 s in a run of 3 s. I did not find out whether the sink, the small broker or the reader was the limit. It cannot be split with `--part`.
