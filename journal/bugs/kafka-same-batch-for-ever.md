# A Kafka sink repeated what could never be committed

**Who found it.** An outside check of 0.5.0.

**How it showed.** A topic's limit of 64 KiB, or a broker that took 200 kB/s, made the same transaction fail at every start.

**The cause.** A transaction had all that was waiting, a batch up to 1 MB, and a failure changed neither.

**The fix.** A transaction begins with 256 KiB and doubles up to 16 MiB while it takes under a twelfth of its timeout. It shrinks when it is slow or fails. A rejected batch halves `batch.size`, and a single record above the limit ends the sink with its size.

**The tests.** In `checkers/integrations/test_kafka.py`: `test_a_broker_too_slow…` and `test_batches_shrink…`, and the unit test in `pace.rs`.

**The cost.** A backlog takes about six more transactions.
