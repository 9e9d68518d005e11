/*
 * Commit by the batch, between an owner's group and one participant.
 *
 * The owner has logged three attempts, the rows. Any of them may travel in one Prepare, which may come late,
 * twice or never. The participant rules on each row by itself. It numbers those that it prepares in the order of
 * its log, and votes for all the rows of an entry in one message. A result names that position as a hint.
 *
 * Row 1 has a deadline. Row 2 may ride on row 0. The owner's first leader is deposed at any moment and goes on
 * acting on what it knew. The participant's leader changes at any moment, and its tail is then lost.
 *
 * Left out: balances and watermarks, which commit.pml has, and what a rider may draw, which ride.pml has.
 */

#define ROWS 3
#define CREDIT 0
#define BOUNDED 1
#define RIDER 2
#define DEADLINE 2

mtype = { prepared, committed, declined, aborted, fenced };

/* The owner: each row's stamp, how its log has ended it, and what anyone has been told. */
byte own_stamp[ROWS], told_at[ROWS];
mtype logged[ROWS], told[ROWS];
bool gave_up[ROWS], deposed;

/* The participant. A row is in its leader's tail until it is durable. */
mtype state[ROWS];
bool durable[ROWS], rides;
byte stamp[ROWS], row_at[ROWS], positions, floor;
/* Its leader has no row from this one on in its tail, and so need not search for it there. */
byte fresh_from;

/* The votes. A row's position is only known from its vote. */
bool yes[ROWS], no[ROWS], never_prepared[ROWS];
byte vote_stamp[ROWS], vote_position[ROWS];

hidden byte i, target, instant, highest;
hidden mtype verdict;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define is_open(r) (state[r] == prepared && durable[r])
#define is_known(r) (durable[r] || (r < fresh_from && state[r] != 0))
#define is_riding(r) (r == RIDER && rides)
#define is_covered(r) (!is_riding(r) || state[CREDIT] == committed)
#define final_stamp(r) (is_riding(r) -> max(stamp[r], told_at[CREDIT] + 1) : stamp[r])

inline tell(row, what, when) {
    assert(told[row] == 0 || (told[row] == what && told_at[row] == when));
    assert(what != committed || !is_riding(row) || (told[CREDIT] == committed && told_at[CREDIT] < when));
    assert(what != committed || (durable[row] && state[row] != fenced && when >= stamp[row]));
    assert(what != committed || row != BOUNDED || when <= DEADLINE);
    told[row] = what; told_at[row] = when
}

/* The opener and its successor both do this with a row's two stamps. */
inline judge(judged, theirs) {
    instant = max(own_stamp[judged], theirs);
    verdict = (judged == BOUNDED && instant > DEADLINE -> declined : committed)
}

inline give_vote(voter, at) {
    yes[voter] = true; vote_stamp[voter] = at;
    vote_position[voter] = (row_at[0] == voter -> 0 : (row_at[1] == voter -> 1 : 2))
}

proctype life_of_row(byte r) {
end:
    do
    /* The opener confirms a row as soon as it has that row's vote, even after it was deposed. */
    :: d_step { yes[r] && !gave_up[r] ->
            judge(r, vote_stamp[r]);
            if
            :: verdict == committed -> tell(r, verdict, instant)
            :: verdict == declined && !deposed -> logged[r] = verdict; tell(r, verdict, instant)
            :: else
            fi }
    /* A no ends only that row, which is tried again as a new attempt. So does a timeout. */
    :: d_step { !deposed && !gave_up[r] && told[r] == 0 && (no[r] || r == CREDIT) -> gave_up[r] = true }
    :: d_step { !deposed && gave_up[r] && logged[r] == 0 -> logged[r] = aborted; tell(r, aborted, 0) }

    /* The successor asks about each open row. */
    :: d_step { deposed && logged[r] == 0 && durable[r] && is_covered(r) && (state[r] == prepared || state[r] == committed) ->
            highest = final_stamp(r); judge(r, highest);
#ifdef SUCCESSOR_IGNORES_DEADLINE
            verdict = committed;
#endif
            logged[r] = verdict; tell(r, verdict, instant) }
#ifdef SUCCESSOR_TRUSTS_A_NO
    :: d_step { deposed && logged[r] == 0 && no[r] -> logged[r] = aborted; tell(r, aborted, 0) }
#endif
    :: d_step { deposed && logged[r] == 0 && never_prepared[r] -> logged[r] = aborted; tell(r, aborted, 0) }

    /* A row of a Prepare. A no binds nobody, so a late copy may still be prepared. */
    :: d_step { !is_known(r) && !no[r] && r == BOUNDED -> no[r] = true }
    :: atomic { !is_known(r) ->
            assert(state[r] == 0);
            if
            :: r == RIDER && state[CREDIT] == prepared -> rides = true
            :: skip
            fi;
            floor++; state[r] = prepared; stamp[r] = floor;
            row_at[positions] = r; positions++;
            fresh_from = max(fresh_from, r + 1) }
    :: d_step { deposed && logged[r] == 0 && !is_known(r) ->
            assert(state[r] != prepared);
#ifndef FENCE_STAYS_FRESH
            fresh_from = max(fresh_from, r + 1);
#endif
            state[r] = fenced }

    /* A rider votes later, with a stamp of its own. */
    :: d_step { is_open(r) && is_riding(r) && is_covered(r) && !yes[r] -> highest = final_stamp(r); give_vote(r, highest) }
    :: d_step { is_open(r) && is_riding(r) && state[CREDIT] == aborted && !never_prepared[r] -> never_prepared[r] = true }

    /* A row of a Resolve. Without a vote its position is a guess. */
    :: d_step { told[r] != 0 ->
            target = (vote_position[r] < positions -> row_at[vote_position[r]] : r);
#ifndef TRUSTS_THE_POSITION
            target = (target == r -> target : r);
#endif
            if
            :: is_open(target) ->
                state[target] = (told[r] == committed -> committed : aborted);
                floor = (told[r] == committed -> max(floor, told_at[r]) : floor);
                assert(told[target] == told[r])
            :: else
            fi }
    od
}

proctype participant_log() {
end:
    do
    /* The tail commits as one entry, and one message has the votes for its rows. */
    :: d_step {
            highest = 0;
            for (i : 0 .. ROWS - 1) { highest = (state[i] == prepared && !durable[i] -> max(highest, stamp[i]) : highest) }
            for (i : 0 .. ROWS - 1) {
                if
#ifdef RIDER_VOTES_WITH_ITS_BATCH
                :: state[i] == prepared && !durable[i] ->
#else
                :: state[i] == prepared && !durable[i] && !is_riding(i) ->
#endif
#ifdef ONE_STAMP_FOR_THE_BATCH
                    give_vote(i, highest)
#else
                    give_vote(i, stamp[i])
#endif
                :: state[i] == fenced -> never_prepared[i] = true
                :: else
                fi;
                durable[i] = (state[i] != 0)
            }
            skip }
    /* A new leader. The positions of the lost tail are given out again. */
    :: d_step {
            for (i : 0 .. ROWS - 1) {
                if
                :: state[i] == prepared && !durable[i] ->
                    positions--; row_at[positions] = 0; state[i] = 0; stamp[i] = 0; rides = rides && i != RIDER
                :: state[i] == fenced && !durable[i] -> state[i] = 0
                :: else
                fi
            }
            floor = 0; fresh_from = 0;
            for (i : 0 .. ROWS - 1) { floor = max(floor, (state[i] == committed -> told_at[i] : stamp[i])) }
            skip }
    od
}

init {
    byte r;
    atomic {
        /* The owner's stamps are below all of the participant's, or among them. */
        if
        :: skip
        :: own_stamp[0] = 1; own_stamp[1] = 2; own_stamp[2] = 3
        :: own_stamp[0] = 3; own_stamp[1] = 4; own_stamp[2] = 5
        fi;
        for (r : 0 .. ROWS - 1) { run life_of_row(r) }
        run participant_log()
    }
    deposed = true
}
