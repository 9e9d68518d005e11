# The independent check of 0.3.0

[The last check of 0.3.0](last-check-of-0.3.0.md#the-verdicts-as-the-docs-of-030-gave-them) has that release's verdicts. The checker wrote none of the product. It worked from the documents and the `.proto` files, and read code only for the last section.

## The problem
The audit knew only plain transfers. Since [the last check](check-of-0.1.0.md), which lists 49 promises, the documents have added these:

| promise | how it is checked |
|---|---|
| No debit or hold passes a limit or a freeze, or spends held money | The replay of the closing journal |
| Captures never exceed their hold, nor refunds their transfer | The same |
| Nothing commits above its deadline or its hold's expiry | The same |
| A change of terms applies to exactly the later timestamps, and only an empty wallet closes | The same |
| Each currency is conserved, and an operation posts what it was asked to | The same |
| A decline names a rule that it met | The replay, at the decline's timestamp |
| A snapshot shows held money, open holds and terms as they were | Reads against the replay, also at an expiry and 1 ns after it |
| Nothing commits at or below a lookup's "nothing" | Each such lookup against the journal |
| A leased read is as fresh as a strong one | The rules for strong reads |
| A settled balance is right, but for its amounts in doubt | The replay must lie in the range |
| The feed has everything once, in order, and above its watermarks; a cursor resumes it | Three consumers, which break off every 2 s or so, also inside a part |
| After `HISTORY_LOST`, reading again from its time leaves no gap | The consumers do so |
| Dropped voters and clean stops need no operator, and one old disk still loses nothing | Eight `everyday` episodes |
| A restore is the ledger as of any instant; tokens change while payments go on | `checkers/audit/restored` |
| A release serves beside the one before it | The audit starts nodes from the new binary, in a cluster of the old |

One function lists every rule that an operation meets at a timestamp. A commit may meet none, and a decline must name one. So a rule that is too strict or too lax fails on one side or the other.
The self-test has 33 more planted violations, 64 in all.

## The runs
| commit | runs | episodes | tries | wrong answers |
|---|--:|--:|--:|--:|
| `0939e8a6`, `79360cca` and `9c033514`, during the redesigns | 18 | 203 | 9.6M | 0 |
| `3015c125` | 13 | 165 | 7.7M | 0 |
| `e53173a8` | 13 | 165 | 7.2M | 0 |

The last two passes had `-seed 11` and `-seed 23`, `-rate` 300 to 700, and one lane a node unless stated. Three runs shared four cores with the scripted cases, and the host's load was 45 to 240 on 32 cores.

- All general episodes on three nodes, in two parts, and nine of them again with `-reboots`.
- Nineteen episodes of clocks, cuts and followers' votes, on six nodes in three regions 20 ms apart.
- Ten of `aimed` with `-aimed 2000`, seven with `-crowded 2000` on two lanes, and eight of wrong clocks at `-rate 20`.
- `everyday` and `healing` on five nodes, five of `everyday` on three, and `pauses` on four.
- `restored` with nine episodes, and the upgrade with fifteen, which had `-seed 3`.

The episodes that make a node sick or starve it were left out of both, as were those that rebalance. In the first pass, `starved-badly` waited in vain for a node to call itself sick, at a load of 266. All nodes were starved then, so it shows nothing.

| seconds until a transfer on every group is confirmed | `3015c125` | `e53173a8` | the aim |
|---|---|---|--:|
| A node is dead, and another's clock freezes or jumps by 200 ms | 0.6 to 0.7 | 0.5 to 1.5 | 2 |
| A node is dead, and another is shut down and rebooted | 1.2 | 1.1, 2.6 | 3 |
| A node is dropped, and another crashes and reboots | 1.8 | 0.7, 0.9 | 3 |
| A node is dropped, and all others lose power | 4.9 | 5.4 | |
| A node dies in a power cut: until the other groups have leaders | 3.2, 4.0 | 3.5, 4.4 | 10 |

The longest wait beside one sick node or link was 0.9 s at `3015c125`, and 0.64 s at `e53173a8`.

## The checker's own wrong guesses
- It took a hold for open after a capture with `keep_rest` had emptied it. The ledger calls that `settled`, which is "captured for the last time".
- Its consumers did not expect `HISTORY_LOST` after a write-off that lost nothing. The documents allow that, and it is common: consumers were told so 14 times in nine write-offs.

## The scripted cases
These 88 scripts replay earlier bugs on real processes, and are not in the repository. At `0939e8a6` 85 passed, and at `3015c125` 80.

| case | what happened | judgement |
|---|---|---|
| A removed stand-in counts again | Its scene needs a promotion while a wanted voter is down | The design refuses that |
| A write-off passes over a learner | Its scene needs a learner that has not started, and none was added | The same |
| A write-off while the best copy is down | It was refused, and the group still waited once that node was up | The third case that needs an operator. Run again, the command lost nothing |
| Two power cuts among twelve nodes | The clusters did not settle before the fault, side by side on four cores | One at a time, both passed at `e53173a8`. Under chronyd the spared groups took 24 s from their start, and 16 s in the first pass |
| Forged frames in the log | One node did not reach the scene | Passed at `e53173a8` |
| Two time lines | The script was too slow to kill the masters together | So it was once more at `e53173a8`. A third run passed, but no read was answered in it |
| Disks fill | One read got no answer within 3 s, beside those two clusters | **Not traced.** It passed twice at `e53173a8` |

A reboot beside a dropped node passed, but once took 12 s under chronyd on the crowded cores. Two other runs took 1 s.

## Outside specifications
| what | read against | found |
|---|---|---|
| S3 | Amazon's text on `PutObject` and Object Lock | A bucket with a retention period refuses a write without a checksum. Mended in `b449cebc` |
| VMClock | The patches to `vmclock-abi.h`, and other users' copies of it | The magic, offsets and flag agree |
| ClockBound | Its reader and writer at 2.0.3, and its changelog | The ageing agrees. Clients of 3.0 read only another segment |
| PTP | The ENA driver's manual | The bound is in nanoseconds and belongs to the last reading, as assumed. `ahead_s` does not follow a leap second |
| NTP | Quotations of RFC 5905, section 7.4; the rest from memory | The kiss codes, root distance and eras agree |
| gRPC | `PROTOCOL-HTTP2.md` | Timeouts, framing, trailers and resets agree. Neither `:method` nor `content-type` is checked, so a plain HTTP/2 probe gets status 200 with a gRPC error |
