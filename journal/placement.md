# Placement: replay the cluster file's history

**Problem.** Every node and client must agree on where 2,000 groups live, with no process that all of
them depend on. The busiest node sets the cluster's rate, so the shares must be even, and a change of
nodes should copy no more than it must.

**Options.**
1. *A placement service.* It is the process that everything depends on, and needs its own replication. Not built.
2. *Rendezvous hashing.* No state and least movement, but the shares are only as even as dice.
3. *A table in the file.* Even and explicit, but 2,000 lines that must never be edited wrongly. Not built.
4. *Replaying epochs* (chosen). The file says when each node joined or retired. Each process deals the
   groups to the founders, then repairs and levels epoch by epoch.

Least and most on any node, with equal nodes of 4 lanes. Ours is from `meridian init` and
`meridian placement`; hashing is from a few lines of Python with MD5 and the same rule for regions.

| nodes, regions, groups | | leaders | replicas | peers |
|---|---|---|---|---|
| 600, 3, 2,000 | hashing | 0–13 | 1–24 | 2–43 |
| | replay | 3–4 | 10–10 | 5–6 |
| 48, 1, 384 | hashing | 4–15 | 15–33 | 23–38 |
| | replay | 8–8 | 24–24 | 3–3 |
| 6, 1, 2,000 | hashing | 323–348 | 980–1,021 | 5–5 |
| | replay | 333–334 | 1,000–1,000 | 2–2 |

The whole `placement` command took 96 ms at 600 nodes, in a development build on a busy machine.

**What it costs.** The algorithm is now a format, which `the_answers_never_change` holds still, and a
node's weight cannot be edited. Few peers make large batches, but a dead node's leaders then fall on
those few: with two peers, each gets half as much again. Hashing would spread that better.

**What the tests found in the first version.**
- Replacing one of 7 nodes made 215 copies where 214 were needed: filling each hole with the least
  loaded node let an old one take a place. A node that joins as another leaves now inherits outright.
- A region that lost every node and then got one back stayed empty, because levelling only looks inside
  a region. Each epoch now first drops replicas that are bunched in one region.
- Draining one of 600 makes 10 copies for 9 replicas. The tenth levels the rest, and was left so.
