# One mode of time, and the way to it from 0.4.0

**The problem.** Nodes could ask masters that followed references, masters that followed real sources, or stock NTP servers. Each mode had waits of its own in `status` and the runbook. With masters that only slew, order rests on the masters, so nodes ask nothing else.

## The simulated reference

Its protocol of pledges existed so that time never stepped. The masters see to that now, so a reference is a plain NTP server of about 100 lines.

| what it serves | verdict |
|---|---|
| Its counter, plus the system clock at its start | Three such references part at the rate at which a daemon steers the system clock. Two restarts on different days would leave no two alike. |
| Its counter, plus an origin in a file for each boot | That works on one host only, and needs the file. |
| **The system clock, plus the error of its injected faults** | Chosen. It has no state. On one host all agree exactly, and a checker knows true time without reading any file. |

Each master takes the median of the three. If master *i* followed reference *i* mod 3 instead, one wrong reference would take two of five masters with it.
On several hosts the references would be only as good as those hosts' clocks, so `init` no longer adds any. The masters of one region then keep time among themselves.

## The master's file

A master raises its ceiling once a second. My first version wrote a new file and renamed it. An independent test filled the masters' disks, and all payments stopped where 0.4.0 went on.
Two slots that are written in turn need no free block, but damage to the newer one would bring back an older ceiling unnoticed. So each record is written to both, with a sync after each.

## The sources' time

`clock` and `clockbound` first took one agreed offset from the agreed interval. An independent test stepped the sources by a second, with one of five masters dead and two that missed the step. The offsets 1, 1, 0, 0 agreed on 0, and `clockbound` published ±1 ms while a second off.
Subtracting the range of offsets would mend that, but can still miss by the difference between two honest bookings. So each master's own offset is taken from its own answer, and those intervals are agreed on.

## The floor

`time_offset_s` was the way on for a ledger that had used a time far ahead. It was added by every node for good. `time_floor_s` replaces it: masters start no lower, and book the difference as an offset.

The migration needs a time above all that 0.4.0 told. The candidates:

| evidence | verdict |
|---|---|
| The references' ceiling | It is 8 to 10 s ahead. Masters wait for a floor that is up to 6 s ahead, and book any more. So an ordinary upgrade would have run 8 s ahead, for 22 hours. |
| The system clock plus `time_offset_s` | One wrong system clock would put the ledger ahead for good. |
| **Each node's saved time plus 1.4 s, and each master's ceiling over those** | Chosen. Both include the old offset. Each node also refuses below its own, so a host that was missed costs a wait and no order. `status` then names the floor. |

A restored backup could have set the floor by itself. It does not, since a backup that is a day ahead may mean that this host's clock is a day behind, and a floor cannot be taken back.

Old files still parse, so that clients and `upgrade check` can use them, but no node or master starts on one. My first version deleted the old keys, and would have broken every client that reads such a file.
Stock servers cannot be converted, since only the operator can say where masters may run. `migrate` and `upgrade check` give the edit.
