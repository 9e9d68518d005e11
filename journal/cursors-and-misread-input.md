# Cursors, and input that was misread

New users met five wrong answers that needed no fault.

**A reader that resumed from its last row's timestamp lost rows,** because commits tie. gRPC had a `Position` to resume from, but commands and Python hid it.
- A cursor is one letter for its form, the position in fixed-width hexadecimal, and 32 bits of a hash that is seeded by the cluster's id.
  A shorter form without padding was dropped: cut short, it would still parse, as another place. Base64 was dropped because it does not survive a change of case.
- It nearly doubles a row on the wire. Rust makes its cursors from the positions, so it asks for none. Python reads a journal about 15% slower than before.
- A restored copy of a cluster has the same id, and so takes the original's cursors. A feed will need a generation in the seed.

**A period that ended before its start moved a poller back.** A named end is now invalid, since it is usually two swapped arguments. An end that the node picks is raised to the start.
Refusing that too would have failed every stale poller that had just made a strong read.

**Seconds were read as nanoseconds.** Guessing the unit was the other option, and it would make the API depend on the year. The node refuses anything before 1973, so every client gets the check.
It is in the API's conversions and not in the engine, whose own reads need no such rule.

**`900-901,234` opened wallet 234.** Forbidding commas would have broken `1,2,3`. A word is refused only if it also reads as one grouped number or range, or has a stray `000`.
`100,200` is refused too, which is the price. `--balance 10 500` still opens wallet 500: nothing tells it from what it says.

**A stale read was always as old as allowed.** Simply making it recent would have lost its use in an outage, when only the past can be served.
So it starts 200 ms back, moves to the oldest time if its group has no leader or does not answer, and moves to the present if a wallet is missing.
A stale journal or audit picks its timestamp without asking any group. It is old only if the node already knows of a group with no leader.
