/*
 * A voter that is written off although it runs, is paused, or comes back on an old volume.
 *
 * The masters of its region keep the epoch of the last write-off, and it asks them in numbered rounds. Master 0 is on
 * its own machine and disk, so it is paused and put back with it. The last master lies at will if LIAR is set.
 * The command tells any of the masters, and so does a survivor if the region has one. The fence *covers* the voter if
 * those that may not know are no majority. The rest of its old majority is taken to be willing, which is the worst case.
 *
 * What must hold of a covered voter:
 * - One that was paused or off throughout the command confirms nothing after it.
 * - One that ran on confirms nothing once a master that knows has answered its second round since the command.
 * And with no write-off, a liar stops no voter whose other masters answer.
 *
 * FROZEN_COUNTER, NOT_COVERED and NEVER_AFTER_THE_COMMAND are the limits: each such run is, to the voter, one with
 * no write-off. ASKS_FOR_EACH_TRANSFER ends the first and the last, at the price of a round in every commit.
 */

#ifndef MASTERS
#define MASTERS 3
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#define MAJORITY (MASTERS / 2 + 1)
#ifdef LIAR
#define lies(m) (m == MASTERS - 1)
#else
#define lies(m) false
#endif

bool in_memory[MASTERS], on_disk[MASTERS];
/* An answer is twice its round, and one more if it names the write-off. 0 is none. */
byte heard[MASTERS];
/* The round in which a master was told. An answer that it gave before may still be on its way. */
byte told_in[MASTERS];
byte round, woke_in, round_at_the_end;
bool is_paused, has_a_gap, may_be_put_back, region_has_a_survivor;
bool has_begun, has_ended, is_covered, was_away;
byte m, count;

inline count_masters(condition) {
    count = 0;
    for (m : 0 .. MASTERS - 1) { count = count + (condition) };
    m = 0
}

#define is_clear(m) (heard[m] > 0 && heard[m] % 2 == 0)
#ifdef ONE_ANSWER_IS_ENOUGH
#define ENOUGH 1
#else
#define ENOUGH MAJORITY
#endif

bool serves;
byte since;
bool is_in_doubt, was_told_twice;

/* As `Remembered::may_be_written_off` and `RollbackEvidence::fences`. */
inline judge() {
    since = woke_in; is_in_doubt = woke_in > 0;
    for (m : 0 .. MASTERS - 1) {
        if
#ifndef ONLY_A_PAUSE_RAISES_DOUBT
        :: heard[m] % 2 == 1 ->
            is_in_doubt = true;
            since = (heard[m] / 2 - 1 > since -> heard[m] / 2 - 1 : since)
#endif
        :: else
        fi
    };
#ifdef OLD_ANSWERS_COUNT
    since = 0;
#endif
#ifdef ASKS_FOR_EACH_TRANSFER
    /* The transfer may have come just before the present round. */
    is_in_doubt = true; since = round;
#endif
    count_masters(is_clear(m) && heard[m] / 2 >= since);
    serves = !is_in_doubt || count >= ENOUGH;
#ifndef LANES_DO_NOT_SEE_THE_GAP
    serves = serves && !has_a_gap;
#endif
#ifdef ONE_MASTER_IS_BELIEVED
    count_masters(heard[m] % 2);
    serves = serves && count == 0;
#endif
#ifdef ASKS_FOR_EACH_TRANSFER
    /* Only a transfer that is sent after the command is judged. */
    serves = serves && (!has_ended || round > round_at_the_end);
#endif
    count_masters(!lies(m) && heard[m] % 2 == 1 && heard[m] / 2 >= round_at_the_end + 2);
    was_told_twice = count > 0;
    count_masters(!lies(m) && is_clear(m) && heard[m] / 2 == round);
    assert(has_begun || has_a_gap || count < MAJORITY || serves);
#ifdef REACH
    assert(!(has_ended && is_covered && was_away && round > round_at_the_end));
#endif
#ifdef NOT_COVERED
    assert(!(has_ended && was_away && serves));
#endif
#ifdef NEVER_AFTER_THE_COMMAND
    assert(!(has_ended && is_covered && serves));
#endif
    assert(!(has_ended && is_covered && (was_away || was_told_twice) && serves));
    count = 0; since = 0; serves = false; is_in_doubt = false; was_told_twice = false
}

#define is_up(m) !(m == 0 && is_paused)

active [MASTERS] proctype master() {
end:
    do
    :: d_step { !is_paused && heard[_pid] / 2 < round -> heard[_pid] = 2 * round + in_memory[_pid]; told_in[_pid] = 0 }
    :: d_step { !is_paused && heard[_pid] / 2 < round && lies(_pid) -> heard[_pid] = 2 * round + !in_memory[_pid] }
    :: d_step { !is_paused && heard[_pid] / 2 < told_in[_pid] -> heard[_pid] = 2 * told_in[_pid]; told_in[_pid] = 0 }
    :: d_step { has_begun && !has_ended && is_up(_pid) && !on_disk[_pid] && !lies(_pid) ->
            on_disk[_pid] = true; told_in[_pid] = (heard[_pid] / 2 < round -> round : 0);
#ifdef ONLY_SURVIVORS_TELL
            in_memory[_pid] = region_has_a_survivor
#else
            in_memory[_pid] = true
#endif
        }
#ifdef A_REBOOT_FORGETS
    :: d_step { in_memory[_pid] -> in_memory[_pid] = false }
#endif
    od
}

active proctype voter() {
end:
    do
    :: d_step { !is_paused && round < ROUNDS ->
            round++;
#ifndef A_PAUSE_RAISES_NO_DOUBT
            woke_in = (has_a_gap -> round : woke_in);
#endif
            has_a_gap = false }
    :: d_step { !is_paused -> judge() }
    :: d_step { !is_paused && !has_begun -> is_paused = true; was_away = true }
    /* A pause that outlasts a command is long enough to show on the counter. A shorter one need not. */
    :: d_step { is_paused ->
            is_paused = false; was_away = was_away && has_ended;
#ifndef FROZEN_COUNTER
            has_a_gap = has_a_gap || was_away
#endif
        }
    :: d_step { is_paused && !has_begun -> is_paused = false; was_away = false; has_a_gap = true }
    /* A start takes no answer to an earlier process, and waits for a majority as after a pause. */
    :: d_step { may_be_put_back && has_ended ->
            may_be_put_back = false;
            in_memory[0] = false; on_disk[0] = false;
            for (m : 0 .. MASTERS - 1) { heard[m] = 0; told_in[m] = 0 }; m = 0;
            is_paused = false; was_away = true; has_a_gap = true }
    od
}

active proctype command() {
    atomic {
        if :: may_be_put_back = true :: skip fi;
#ifdef ONLY_SURVIVORS_TELL
        if :: region_has_a_survivor = true :: skip fi;
#endif
        has_begun = true
    }
    d_step {
#ifdef ITS_OWN_MASTER_IS_COUNTED_ON
        count_masters(!on_disk[m] || lies(m));
#else
        count_masters(!on_disk[m] || lies(m) || m == 0 && may_be_put_back);
#endif
        is_covered = count < MAJORITY; count = 0;
        has_ended = true; round_at_the_end = round
    }
}
