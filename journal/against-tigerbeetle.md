# Against TigerBeetle

The README's advice on when to choose TigerBeetle rests on this one comparison. Its client is not in the repository, and it has not been repeated since 0.1.0.

TigerBeetle 0.18.2 and Meridian 0.1.0 ran on one virtual machine of 32 cores, three times each. One Go client sent transfers of two legs. In the batches, 20% paid one account.

| | TigerBeetle | Meridian |
|---|---|---|
| Batches, flat out or at 900,000/s | 140,000 to 158,000/s, p99 880 to 1,790 ms | 900,000/s, p99 31 to 69 ms |
| Transfers for each core-second in those | 72,000 to 77,000 | 72,000 to 74,000 |
| At 120,000/s: p99, and for each core-second | 200 to 307 ms; 59,000 | 9 to 11 ms; 38,000 |
| One caller's median | 0.9 to 1.1 ms | 1.3 to 1.7 ms |
| 64 callers, and for each core-second | 17,000 to 19,000/s; 13,000 | 22,000 to 24,000/s; 4,200 |

TigerBeetle's makers report far higher rates on their own hardware, so its rate and tail here may be this machine's fault. The README therefore claims no lead in throughput.
