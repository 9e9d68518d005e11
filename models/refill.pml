/*
 * A has logged the drop of C, and does not lead. It starts a blank replica on B, whose vote it needs.
 * What must hold: if that elects A, A has every commit, and the group has not gone on elsewhere.
 *
 * While A is away B and C may commit, and may move the group to other nodes. B's disk may be lost or old at any time.
 * So may C's once it has been replaced, since it then no longer counts against the limit on bad disks.
 * C's may also be old while B's is empty. That is beyond the limit, and the group must then stay stopped. C recovers until
 * B reports, and meanwhile gives no pre-vote, without which A starts nothing.
 * The blank replica recovers from A and C, and takes a census, which here always finds the other nodes: see census.pml.
 *
 * Left out: terms and crash vectors (rejoin.pml). A log is ranked by the last commit that it has.
 * REACH must fail: it shows that A is elected.
 */
#define A 0
#define B 1
#define C 2
#define COMMITS 3
#define max(a, b) ((a) > (b) -> (a) : (b))

byte log[3], committed, target;
bool has_moved, b_knows_of_move, c_knows_of_move, b_votes = true, b_is_started = true, was_lost, has_heard[3], has_counted, c_recovers;

#define PAIR(x, y) :: d_step { committed < COMMITS && !has_moved && (!c_recovers || x != C && y != C) && (b_votes && log[B] >= target || x != B && y != B) \
    && max(log[x], log[y]) == committed -> committed++; log[x] = committed; log[y] = committed }
#ifdef ONLY_ITS_STARTER_REPORTS
#define has_reports has_heard[A]
#else
#define has_reports (has_heard[A] && has_heard[C])
#endif
#ifdef NO_CENSUS
#define has_census true
#else
#define has_census has_counted
#endif
#ifdef NO_PRE_VOTE
#define has_pre_vote true
#else
#define has_pre_vote (!c_recovers)
#endif

init {
    byte kept;
    do
    PAIR(A, B) PAIR(A, C) PAIR(B, C)
    :: d_step { b_votes && log[B] >= target && !has_moved -> has_moved = true; b_knows_of_move = true; c_knows_of_move = true }
    :: atomic { has_moved -> select(kept : 0 .. log[C]); log[C] = kept; c_knows_of_move = false; kept = 0 }
    :: atomic { b_is_started ->
            select(kept : 0 .. log[B]); log[B] = kept; b_is_started = kept > 0; kept = 0;
            was_lost = true; b_knows_of_move = false; b_votes = false; target = 0; has_heard[A] = false; has_heard[C] = false; has_counted = false }
    :: atomic { !b_is_started -> select(kept : 0 .. log[C]); log[C] = kept; c_recovers = true; kept = 0 }
    :: d_step { has_pre_vote -> b_is_started = true }
    :: d_step { b_is_started && !b_votes -> has_heard[A] = true; target = max(target, log[A]) }
    :: d_step { b_is_started && !b_votes && !c_knows_of_move -> has_heard[C] = true; target = max(target, log[C]) }
    :: d_step { b_is_started && !b_votes && !has_moved -> has_counted = true }
    :: d_step { !b_votes && has_reports && has_census -> b_votes = true }
    /* After its recovery, B takes part in commits without A only once it has caught up. */
    :: d_step { b_votes && !has_moved && log[C] >= target -> log[B] = max(log[B], log[C]) }
    /* It votes for no log below its own or its target. A commit of A and C is in A's log, whenever it was made. */
    :: d_step { was_lost && b_votes && log[A] >= max(log[B], target) && !b_knows_of_move ->
#ifdef REACH
            assert(!committed);
#endif
            assert(!has_moved && log[A] == committed) }
    od
}
