# A group whose terms have gone back cannot pay into others

This is open.

**How it shows.** In the simulator a group is written off, and its survivor pays into a second group. The survivor is lost, and is written off in turn while all sources are two minutes back.
From then on, a transfer from the first group into the second ends `unknown`, also once the time is right again. No wrong answer was seen.

**The cause.** An attempt is named by its owner's term, and a participant ignores those below the owner's watermark. A write-off counts its term from the time, and those that make the second know nothing of the first.
So their term is the lower, and elections raise it by only one each. By reading, it ends with a further write-off once the time has passed the first one's term.

**What a fix needs.** The participant cannot take such an attempt, since it cannot tell it from a late one that its owner has finished with. It would have to tell the owner its watermark, and the owner skip past that.
But replicas take a skip that they did not know of for [a second history](written-off-in-turn.md), so that rule would have to change too. This has not been tried.

**The test** is `known_bug_a_group_whose_terms_have_gone_back_pays_into_others`, in `sim/tests/membership/terms.rs`.
