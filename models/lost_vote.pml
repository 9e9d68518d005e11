/*
 * A write-off of one group must not let another post a transfer twice, or decline one that it has posted.
 *
 * Attempt 0 needs a vote of the group that is written off. Each later attempt rides on the one before,
 * and has another owner. All may have been committed ahead of their owners' logs, and posted by third
 * groups. Then the owners' leaders are lost, and their successors work the results out again.
 *
 * Left out: the listing itself, which agreement.pml has, and timestamps. The bound is taken to be right.
 */

#define ATTEMPTS 3

mtype = { open, committed, aborted };
mtype logged[ATTEMPTS] = open;
bool is_posted[ATTEMPTS], is_reconciling[ATTEMPTS], has_reconciled[ATTEMPTS], is_half_applied[ATTEMPTS];
bool has_vote, was_written_off;

proctype successor(byte me) {
    bool is_in_doubt;
    if
    :: logged[me] != open -> goto done
    :: logged[me] == open && me == 0 && has_vote -> goto commit
    :: logged[me] == open && me == 0 && !has_vote -> is_in_doubt = was_written_off
    :: logged[me] == open && me > 0 && logged[me - 1] == committed -> goto commit
    :: logged[me] == open && me > 0 && logged[me - 1] == aborted ->
#ifndef DOUBT_STOPS_AT_A_CREDIT
        is_in_doubt = has_reconciled[me - 1]
#else
        skip
#endif
    fi;
#ifdef ABORT_COMES_FIRST
    logged[me] = aborted;
#endif
#ifndef ONLY_THE_LOSER_RECONCILES
    atomic { is_reconciling[me] = is_in_doubt; has_reconciled[me] = is_in_doubt };
#endif
    logged[me] = aborted;
    if
    :: is_reconciling[me] -> is_half_applied[me] = is_posted[me]; is_reconciling[me] = false
    :: else
    fi;
    goto done;
commit:
    atomic { logged[me] = committed; is_posted[me] = true };
done:
    skip
}

/* A resend of any transfer, at any moment. It is tried afresh only if nothing bars it. */
proctype caller() {
    byte it;
    select(it : 0 .. ATTEMPTS - 1);
    assert(logged[it] != aborted || is_reconciling[it] || is_half_applied[it] || !is_posted[it])
}

init {
    byte it;
    if :: has_vote = true :: skip fi;
    do
    :: has_vote && it < ATTEMPTS ->
        is_posted[it] = true;
        /* A logged commit may follow one that is not, since each owner has a log of its own. */
        if :: logged[it] = committed :: skip fi;
        it++
    :: break
    od;
    if :: was_written_off = true; has_vote = false :: was_written_off = true :: skip fi;
    atomic { for (it : 0 .. ATTEMPTS - 1) { run successor(it) }; run caller() }
}
