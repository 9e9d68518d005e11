# A write-off through the API gave no notice

**How it showed.** A program called `Admin.Release` just after two nodes of three had ended, and started them again at once. They could not reach the survivor, and formed a second group.

**The cause.** Two replicas that were down together for less than 5 s [back each other](written-off-restart.md), since no write-off can have named both. But only `meridian release` waited for that long.

**The fix.** The node holds each write-off back for those 5 s, whoever calls. The named nodes must stay down until the call is answered. A call whose deadline is too short is refused at once, and one that is cancelled meanwhile does nothing.
The command still waits 5 s of its own first, since the survivors take as long to show whom they miss.

**What it costs.** `release --write-off` takes 10 s, where it took 5. A program must give the call a deadline of 10 s.

**The test** is `a_write_off_through_the_api_gives_notice_so_that_the_written_off_do_not_back_each_other` in `crates/cli/tests/cluster/write_off.rs`. It runs real processes, since the simulator has no API. `models/takeover.pml` fails with `NO_NOTICE`.
