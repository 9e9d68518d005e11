# Kafka's transactions, when requests come late

## The problem

An outside check held back one request to commit, and 121,157 of 150,012 events were lost ([the bug](bugs/kafka-late-commit.md)). Such a request names the producer's id and epoch, and no transaction. KIP-890 mends that with a new epoch for each transaction, but librdkafka 2.16 sends only versions 0 and 1 of the request, and repeats it by itself after a broken connection.
Seven more bugs of that check were about aborts, sizes and finding the cursor. They shared a cause: each kind of failure had its own path, or none.

## The invariant

A saved place never passes an event that is not delivered, and "no place" is believed only on proof. `models/sink.pml` holds it, and fails with each of three rules taken out.

## When to take a new epoch

| option | verdict |
|---|---|
| Only send the cursor last | It turns the loss into doubles, since a late commit still takes some records. It is kept as a second defence. |
| A new producer for each transaction | It needs no evidence. But it is a connection and several round trips each 100 ms, and two copies of a sink would take turns for ever. |
| Judge by how long the commit took | A repeat takes 100 ms by default, and a user's settings can shorten that. It is timing, and not evidence. |
| The library's statistics count requests | They come only on a timer, and have every partition in them. |
| An interceptor sees each request | It must be added before the client is made, which the Rust library does not allow for a producer. |
| **Count the library's log of commits** | Chosen. With `debug=eos` it logs `ENDTXN` once for each request, before the call returns. The epoch goes on only if that count is exactly 1, so a library that stopped logging would stop the sink and fail its tests, and lose nothing. |

## One path for every failure

The sink never aborts. It drops the producer and does what it does at a start: the next epoch settles the last transaction, and the saved place tells how that ended.
So being fenced no longer proves that a newer process runs, for a timeout or a late request of its own looks the same. A process's first marker has the key `started/ID`, and one that finds a later such marker exits.

## Proof of the end, and of no place

The old reader asked the broker where the topic ends. The new one commits a marker and reads until it has that, so a stale end or an error cannot stop it early.

My wrong guesses:

- I still took the topic's *start* from `fetch_watermarks`. It makes two requests, forgets the first one's error, and then gives the end twice. The sink waited at the end for a marker that lay behind it.
- I refused a topic that deletes its cursors only after writing the marker, so the refusal left a record in it.
- I meant to refuse every such topic. That would have stopped sinks of 0.5.0 that have a sound cursor, and the check of the start makes a warning enough for them.

## Sizes

Halving after a failure is too slow: each try costs the whole timeout of 60 s. At 200 kB/s, 110,050 records of about 900 bytes need three minutes at best. Beginning small and doubling needed no failed try there.
