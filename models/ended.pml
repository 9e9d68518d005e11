/*
 * The end of a hold through write-offs, as in crates/money and commit/src/leader/reservations.rs.
 *
 * A hold reserves SHARE of one wallet. The hold's group counts what is drawn, and records the end. The wallet's
 * group counts what is reserved. A write-off takes either group back to a state that it has had, also to one of
 * a history that was written off before. The hold's group may then be told of an end that it has lost.
 * The wallet's group hears late of each result, and a capture may be aborted.
 *
 * Checked: while the hold's group has an end, nothing is captured. An end leaves nothing reserved. No more is
 * released than is reserved. `reserved.pml` has the changes of leader and the late reports.
 */

#define SHARE 3
#define WRITE_OFFS 3
/* Sums wrap at WORD, and a forgone share used to count as the largest amount. */
#define WORD 16
#define LARGEST 7
#define UNKNOWN 9

/* The hold's group. `has_end` is the truth, and `ended` is its record. */
byte drawn, old_drawn;
bool ended, old_ended, has_end, old_has_end;
byte reported = UNKNOWN;
/* What the last end drew, as another group would list it. */
byte listed = UNKNOWN;
/* The wallet's group. `undecided` is a capture that it has prepared, and whose result it has yet to hear. */
byte reserved = SHARE, old_reserved, undecided;
bool will_commit, has_lost;
byte write_offs, release;

#define undrawn (drawn < SHARE -> SHARE - drawn : 0)
#define least(a, b) ((a) < (b) -> (a) : (b))
#ifdef END_IS_INFERRED
#define is_settled (undrawn == 0)
#else
#define is_settled (ended || undrawn == 0)
#endif

#if defined(END_MAY_LEAVE_A_REST)
#define releasable least(undrawn, reported)
#define is_exact (release + undecided <= reserved && (release > 0 || reserved == 0))
#elif defined(END_TRUSTS_THE_UNDECIDED)
#define releasable (reported == UNKNOWN -> undrawn : reported)
#define is_exact (release + undecided == reserved)
#else
#define releasable (reported == UNKNOWN -> undrawn : reported)
#define is_exact (release + undecided == reserved && !(has_lost && undecided > 0))
#endif

inline report() {
    if :: undecided == 0 -> reported = reserved :: else fi
}

inline hear() {
    assert(!will_commit || undecided <= reserved);
    reserved = reserved - (will_commit -> undecided : 0);
    undecided = 0; will_commit = false
}

active proctype groups() {
end:
    do
    /* A capture of 1 that keeps the rest. */
    :: atomic { !is_settled && least(undrawn, reported) > 0 && undecided == 0 ->
#ifndef ONLY_FORGONE
        assert(!has_end);
#endif
        if
        :: reserved == 0 -> report()
        :: reserved > 0 -> undecided = 1
        :: reserved > 0 -> undecided = 1; will_commit = true; drawn++
        fi }
    :: atomic { undecided > 0 -> hear() }
    /* A void. One that releases nothing forgoes the share. */
    :: atomic { !is_settled -> release = releasable;
        if
        :: is_exact ->
            hear();
            assert(release == reserved);
            reserved = 0; ended = true; has_end = true;
#if defined(END_IS_INFERRED)
            listed = (release == 0 -> LARGEST : release);
#else
            listed = release;
#endif
            drawn = (drawn + listed) % WORD;
#ifdef REACH
            assert(!(write_offs == WRITE_OFFS && release > 0 && undrawn > 0));
#endif
        :: else -> report()
        fi;
        release = 0 }
    :: atomic { reported = UNKNOWN }
    :: atomic { old_drawn = drawn; old_ended = ended; old_has_end = has_end }
    :: atomic { undecided == 0 -> old_reserved = reserved }
    :: atomic { write_offs < WRITE_OFFS -> write_offs++;
        reserved = old_reserved; undecided = 0; will_commit = false; has_lost = true }
    :: atomic { write_offs < WRITE_OFFS -> write_offs++;
        drawn = old_drawn; ended = old_ended; has_end = old_has_end; reported = UNKNOWN;
        if
        :: listed != UNKNOWN ->
            drawn = (drawn + listed) % WORD; has_end = true;
#ifndef LIST_LACKS_THE_END
            ended = true;
#endif
            /* Two forgone shares. */
            assert(old_drawn < LARGEST || listed < LARGEST || is_settled)
        :: skip
        fi }
    od
}
