# A large cluster that is short of CPU

**Problem.** 600 nodes that lost a region [had too little CPU left](region-cut-at-600.md#on-less-cpu), and stayed down after it returned.
Our guess was that admission's window never closed far enough. That was wrong.

## Reproducing it

- **Simulated.** `Fault::Starve` makes a node's frames queue for a price on each byte. 66 nodes in three regions get 6,000 transfers and as many
  reads a second, a fifth of them for one merchant, and nothing is tried twice. `crates/sim/tests/overload.rs` keeps such scenes.
- **Real.** 90 or 180 processes in three regions on 12 cores, with `--wan-ms 60`, `--direct-peers 8`, the thriftiest cadence and `peak` on 1M wallets.
  For 12 s they are confined to fewer cores.

| | `26a4fbc` † | `29d7c6d` ‡ | `63ff058` |
|---|---|---|---|
| Simulated, all starved: share served | 22 to 35% | 51 to 70% | 67 to 95% |
| Simulated, one region starved | 57 to 68% | 71% or more | 90% or more § |
| 90 nodes at 60,000/s, one region stopped and one on a single core: confirmed/s meanwhile | 26,000, falling to 4,000 | 49,000, falling to 25,000 | 49,000, falling to about 30,000 |
| attempts timed out each second, over that run | 16,552 | 945 | 164 |
| requests missed of those sent after the shortage | in every second, for 10 s | none | none |
| 180 nodes at 40,000/s, all on four cores: confirmed/s meanwhile | 0 | 4,000 to 7,000 | 7,000 to 14,000 |
| connections made each second, over that run | 530 | 165 | 22 |

Each shortage's first second is left out. † With the new fault added. ‡ Its third and fourth rows, and the simulated ones, are of drafts just before it. § Just before it.

600 processes on VMs are in [scale.md](runs-on-many-machines.md). The real runs here are single ones on a shared machine, and **they are noisy**: one build at 180 nodes gave about 7,000 and about 20,000 in two runs of the same
case. We first took that for the effect of a setting, until the order of the runs was reversed.

## What was wrong

1. **Every timeout took a queue for a loss.** Questions were sent again, leaders were given up, and attempts were aborted and begun anew. Now each frame
   echoes a time and tells how late its sender's commits are, and timeouts stretch with both ([`lag.rs`](../crates/links/src/lag.rs)). So does the client's patience.
2. **Elections and handovers could not finish.** A candidate stood again before its votes had come: one group reached term 19, and some had no leader for 6 to 9 s.
   In the simulator a slow leader began handovers and called them off for 19 s, and hardly served. Both now wait for the lag, and so does the stagger between candidates.
3. **Nothing was refused until it was seconds old.** Now a front lets in a share of the requests that need a leader: (400 ms / its delay)², and none beyond 1.5 s
   (now in [`leaders.rs`](../crates/engine/src/front/admission/leaders.rs)). Requests for other leaders pass.
4. **A follower cannot refuse.** Three starved nodes of 66 fell ever further behind on what they replicated for others. Their own open Prepares then blocked
   every strong read of the merchant, whose node was healthy. Now a follower with a lag has 8 appends on their way and not 512, so entries gather.
   In the simulator this was the largest gain of all.
5. **Everyone called a slow, popular leader directly.** Its handshakes timed out, and frames waited for them while the relays worked. It stayed cut off after
   the shortage. Now searches keep to the relays for longer while any peer is far behind, and frames keep to them until the direct link is up.

## What lost

**A window that closes to 32 when requests finish late** (`18cde7b`). In the simulator it helped at first. With 90 real nodes at 25,000/s it confirmed
6,000 to 11,000 a second once it had closed, against 13,000 to 21,000 with the same build's window held open. A front's requests were late because of a few groups
far away. They filled its window, and closing it starved the rest without relieving anyone. So the window is as it was.

**Refusing by the present delay alone.** All the load came back as soon as a queue had drained, and every few seconds up to 8% of all requests
ran into their deadline. With a memory of 2 s, none did after the start. The price is a second or two more of refusals after a shortage.

**Letting a lag fade four times as fast.** A node that had only been paused answered its old questions, and so seemed 2 s behind when its groups came back.
With nine nodes the longest wait rose from 0.56 to 2.3 s. Faster fading cured that in the simulator, but fronts then forgot a starved leader while its queue was still long, and
`overload.rs` failed. Now a peer's lag is forgotten when it announces a new term, and the longest wait is 0.56 s again.

## What is still poor

- A sudden shortage builds a queue of seconds before anyone hears of it. The simulated merchant's p99 also still swings between 0.5 and 4 s.
- A peer that dies while it lags is replaced later: up to 4 s more for the first in line.
- The clock keeps samples for eight polls, so a second of congestion can make a node refuse and hand its groups to a slower one. A longer `clock_poll_ms` should help, and was not tried here.

A backlog that drained slowly once the load had stopped [is mended](bugs/slow-backlog.md).
