# What is known to be open

The faults that were known at `7f03ef9` are mended, and each review of the mends then found rarer ones. This is what was left when the last ended.
No case here is known to lose data or give a wrong answer.

## The reviews have not converged
| area | rounds | lost data or wrong answers found in each | what they had in common |
|---|---|---|---|
| [Replication](reviews-of-replication.md) | 6 | 5, 2, 0, 2, 3, 1 | Since the fourth: a truthful write-off that was believed for too long, or went by an old answer. |
| [The clock](reviews-of-the-clock.md) | 5 | 1, 2, 1, 2, 2 | All sources step back while some nodes are away. |

One clean round was followed by three that were not, so one clean round is weak evidence. Both areas have been mended an instance at a time, and the
last mends are in no model. The next step should be a design and not another patch:

- Write-offs have since been [designed anew](write-offs.md), and are in the models. No review has attacked that design yet.
- How far time may have gone beyond the last proof is guessed by each lane from its own counter, in `lane/past.rs`. A ceiling that nodes save *before* they answer
  above it, as the references do, would be a fact. Neither idea has been tried.

## Seeds that fail
`meridian sim --seeds 0..100000` at `c650047` has no wrong answer, and these failures:

| seeds | what |
|---|---|
| 20044, 45060, 51332, 76844, 85460, 96356 | After a step back a node still refuses when the step and one second have passed, with 0.6 to 56 ms to go. A guess: once its peers resume, their proofs let its margin grow again. |

## Other things
- In a ring of six nodes in which every working link crosses between regions, the longest wait is over the aim of 1.18 s. The story is an ignored test in `sim/tests/cut_links.rs`.
- One wrong counter, together with a pause of 400 ms on another node, can stall three nodes for 2.1 s. The story is an ignored test in `sim/tests/clocks.rs`.
- The simulator's check of order did not flag the transfers of the fifth clock review, and nobody found out why.
- A flood of wide transfers in the largest batches raises other payers' p99 about fourfold, and old wide reads that never stop two- to threefold. Nothing is missed,
  but [the aim](bulk-beside-payers.md) was twice at most.
- The highest rates are [slower and dearer](../docs/performance.md#the-present-version) than before. About 8% of CPU at 600,000/s came with the mends, before the new flow control.
- One hot payer is slower than before the new [batching](batching.md), mostly when its group is lent between equal machines.
