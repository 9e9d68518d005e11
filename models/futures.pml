/*
 * A leader whose machine is put back to a snapshot of its memory, and so logs a second entry for one place.
 *
 * Node 0 leads, and its snapshot is from before that place was filled. The first future fills it with FIRST
 * and the second with SECOND. Both have the same index and term, so an election or an append sees only
 * whether a log has an entry there. One later term is enough to show what becomes of them.
 *
 * A frame may arrive at any later time. There is no clock here, only what one shows: a frame is on time only
 * if its sender has lost none, and the masters bear out only a node that has lost none. A restored node may
 * hear its masters at any time or never, and may find every peer's frame on time, since that may be as late as it is.
 *
 * Left out: learners, longer tails, restarts, and the attempts that the entries begin.
 */

#define NONE 0
#define FIRST 1
#define SECOND 2
#define NOBODY 3

mtype = { leading, deposed, recovering, rejoined };

byte entry[3];           /* What each log has in that place. */
mtype role = leading;    /* Of node 0. */
bool restored, noticed;
bool sent[3], stated[3]; /* By entry: its frame has left, and has been called present. */
byte named[3];           /* The entry whose frame each follower's acknowledgement names. */
bool reported[3];        /* It has saved node 0's new incarnation, and takes no more from the old. */
bool moved_on[3];        /* It is in the later term. */
byte successor = NOBODY;
byte committed;

#define has_lost_time (restored && !noticed)
#define others_of(n) (3 - (n))

inline commit(what) {
    assert(committed == NONE || committed == what);
    committed = what
}

#ifdef TAKES_LATE_FRAMES
#define may_take(e) sent[e]
#define is_heard true
#else
#define may_take(e) (sent[e] && (!restored || stated[e]))
#define is_heard (!has_lost_time)
#endif

#ifdef NUMBERS_REPEAT
#define acknowledges(f) (named[f] != NONE)
#else
#define acknowledges(f) (named[f] != NONE && named[f] == entry[0])
#endif

#ifdef BUILDS_ON_AN_UNHEARD_TAIL
#define shields_its_tail false
#else
#define shields_its_tail (role != rejoined && entry[0] && !acknowledges(1) && !acknowledges(2))
#endif

#define takes_part(n) (n != 0 || role == rejoined || role != recovering && is_heard)
#define is_behind(n) (n == 0 && role == rejoined && !entry[0] && (entry[1] || entry[2]))

inline take(f, e) {
    entry[f] = e; named[f] = e
}

proctype follower(byte f) {
end:
    do
    :: d_step { !entry[f] && !reported[f] && !moved_on[f] && may_take(FIRST) -> take(f, FIRST) }
    :: d_step { !entry[f] && !reported[f] && !moved_on[f] && may_take(SECOND) -> take(f, SECOND) }
    /* By the leader's count, or by the follower's shortcut. */
    :: d_step { role == leading && entry[0] && acknowledges(f) -> commit(entry[0]) }
    :: d_step { named[f] && !reported[f] && !moved_on[f] -> commit(entry[f]) }
    :: d_step { role == recovering && !reported[f] ->
            reported[f] = true;
#ifndef COMPARES_ONLY_ENDS
            entry[0] = (entry[f] && entry[f] != entry[0] -> NONE : entry[0]);
#endif
            role = (reported[others_of(f)] -> rejoined : recovering) }
    /* It has committed an entry of its own without node 0. */
    :: d_step { role == recovering && successor == f && moved_on[others_of(f)] ->
#ifndef VOUCH_KEEPS_THE_TAIL
            entry[0] = NONE;
#endif
            reported[1] = true; reported[2] = true; role = rejoined }
    od
}

proctype pair(byte n, p) {
end:
    do
    /* Node p votes for n. */
    :: d_step { successor == NOBODY && takes_part(n) && takes_part(p) && !is_behind(n) &&
                (entry[n] || !entry[p] && !is_behind(p)) ->
            assert(committed == NONE || entry[n] == committed);
            successor = n; moved_on[n] = true; moved_on[p] = true;
            role = (role == leading && (n == 0 || p == 0) -> deposed : role) }
    /* The successor's append, by which p commits what it then has in that place. */
    :: d_step { successor == n && (p != 0 || role != recovering && !shields_its_tail) ->
            moved_on[p] = true;
            role = (p == 0 && role == leading -> deposed : role);
            entry[p] = (entry[n] && entry[p] -> entry[p] : entry[n]);
            if
            :: entry[p] -> commit(entry[p])
            :: else
            fi }
    od
}

proctype machine() {
end:
    do
    :: d_step { role == leading && !entry[0] -> entry[0] = (restored -> SECOND : FIRST); sent[entry[0]] = true }
    /* A restored node that led the later term would be the same story again. */
    :: d_step { !restored && successor != 0 -> restored = true; entry[0] = NONE; role = leading }
    :: d_step { !restored -> stated[FIRST] = sent[FIRST] }
    :: d_step { has_lost_time -> noticed = true; role = recovering }
#ifdef STATES_ACROSS_A_BREAK
    :: d_step { noticed -> stated[SECOND] = sent[SECOND] }
#endif
    od
}

init {
    atomic {
        run machine(); run follower(1); run follower(2);
        run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1)
    }
}
