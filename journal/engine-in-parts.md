# The engine in parts

## The problem

The engine was one crate of 26,000 lines. Its `Lane` had 40 fields, and about 290 functions took all of it.
Nothing stopped an election from changing the clock's state, and no signature said what a function touched.

## The cut

Cargo allows no circle between crates, so the parts are crates and not modules.

| Crate | Lines | Its state in a lane | It uses |
|---|---|---|---|
| `protocol` | 3,400 | `Turn` | |
| `links` | 2,500 | `Peers` | protocol |
| `ordering` | 2,100 | `TimeOrder` | links |
| `replication` | 5,800 | `Replication`, and a `Replica` for each group | links |
| `commit` | 7,200 | a `Ledger` and perhaps a `Tenure` for each group | ordering, links, money |
| `engine` | 5,700 | `Lane`, now of 7 fields, with the front and the groups | all |

A script gave each field and method of `Lane` an owner, followed the calls to find which other parts each method
needs, and added those as parameters. Replicas and leaders get a `Context` of borrows. A leader can read the clock's
state but not change it. A replica sees only the judged reading, and when the clock last gave one.

Four ties ran against the layers:

- `is_laggard`, in links, read the disk's wait. It is now an argument.
- A recovered replica told the clock which voters it had heard. It now leaves them in `Replication::recovered_with`, and the engine passes them on.
- Leaders used two functions about terms from replication. They are in `protocol::terms`.
- A leader sets a timer of batching. So `Batching` is part of `Turn`.

## Options that were weighed and not built

- **One context for replicas.** `Engine::status` takes `&self`, and cannot make a context of mutable borrows. So there is also a `View`, at the price of `lane.view()` at many calls.
- **Each layer owns the one below.** Replication and commit both need the links, and only one could own them.
- **A trait for each part, which `Lane` implements.** It would have kept the one large type, and made every function generic.

## The check

Seeds 0 to 23 give the same trace of every message and log write as `a3a3bd00`, byte for byte. Seeds 0 to 299 give the same
totals of all counters. Speed was not measured. The new crates have the engine's release settings, and thin LTO inlines across them.

## What is left

- `front/witness.rs` belongs in ordering. Until it moves, `TimeOrder` has public fields that only it uses.
- A replica's state is not yet one enum.
