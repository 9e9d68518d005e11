/*
 * A former leader that recovers, and whose last two entries its peers may have only in their checkpoints.
 *
 * Node 0 led, and has restarted with two entries that it has not seen committed. Either they are the first ones, and
 * then one of the others may come back on an old disk, or it was restored and they are second ones. A log is a length:
 * up to TAIL in node 0's term, and one more for an entry that node 0 has never had. Any voter may have any part of what
 * is committed in its checkpoint. A recovering node asks each of the others, whose answer may be from any moment since
 * its start. Node 3 is a learner, which may have first entries that no voter has. If both peers have rejoined, node 0
 * forgets what neither has. Otherwise its search asks the learner too.
 *
 * Left out: terms, changes of members and operators. `futures.pml` has how a second entry comes about.
 */

#define TAIL 2
#define LEARNER 3

byte length[4], applied[3], checkpoint[3], bar[3];
bool is_second[4];         /* Its entries of that term are the second ones. */
bool recovering[3], heard[4], had_rejoined[3], disk_went_bad;
byte reported[4], committed;
bool committed_second;

#define max(a, b) (a > b -> a : b)
#define min(a, b) (a < b -> a : b)
#define supports(p, n) (!recovering[p] && length[n] >= length[p] && length[n] >= bar[p])
#define differ(a, b) (length[a] && length[b] && is_second[a] != is_second[b])

#ifdef FORGETS_ON_ONE_WORD
#define is_beyond(f) (checkpoint[f] >= TAIL)
#else
#define is_beyond(f) (checkpoint[f] && applied[f] > TAIL)
#endif

#ifdef COMPARES_ONLY_THE_LOG
#define can_compare(f) (checkpoint[f] < min(length[f], TAIL))
#else
#define can_compare(f) (!is_beyond(f))
#endif

#ifdef KEEPS_THE_TAIL
#define forgets(f) (can_compare(f) && differ(0, f))
#else
#define forgets(f) (is_beyond(f) || can_compare(f) && differ(0, f))
#endif

#define most_have_rejoined (had_rejoined[1] && had_rejoined[2])

#if defined(ASKS_ONLY_VOTERS)
#define has_asked_enough true
#elif defined(GOES_ON_IF_NONE_HAS_REJOINED)
#define has_asked_enough (most_have_rejoined || !is_second[0] || length[0] <= max(reported[1], reported[2]) || \
    !had_rejoined[1] && !had_rejoined[2])
#elif defined(REMEMBERED)
/* Node 3 is a backup, which nobody can ask. But node 0's masters know if it was restored. */
#define has_asked_enough (most_have_rejoined || !is_second[0] || length[0] <= max(reported[1], reported[2]))
#else
#define has_asked_enough (most_have_rejoined || heard[LEARNER])
#endif

#if defined(KEEPS_THE_UNSHARED)
#define forgets_unshared false
#elif defined(TRUSTS_A_RECOVERING_PEER)
#define forgets_unshared true
#else
#define forgets_unshared most_have_rejoined
#endif

proctype peer(byte f) {
end:
    do
    :: d_step { recovering[0] ->
            heard[f] = true; reported[f] = length[f];
            length[0] = (forgets(f) -> 0 : length[0]);
            had_rejoined[f] = !recovering[f] && length[f] >= bar[f] }
    :: d_step { applied[f] < min(length[f], committed) -> applied[f]++ }
    :: d_step { checkpoint[f] < applied[f] -> checkpoint[f]++ }
    :: d_step { !disk_went_bad ->
            disk_went_bad = true; length[f] = 0; applied[f] = 0; checkpoint[f] = 0; recovering[f] = true }
    :: d_step { recovering[f] -> recovering[f] = false; bar[f] = max(length[0], length[3 - f]) }
    od
}

proctype pair(byte n, p) {
end:
    do
    /* Node p elects n, which commits an entry of its own with it. An append cannot tell two entries apart. */
    :: d_step { supports(n, n) && supports(p, n) && length[n] ->
            assert(length[n] >= committed && !differ(n, p) && !differ(n, LEARNER));
            assert(!committed || is_second[n] == committed_second);
            committed = TAIL + 1; committed_second = is_second[n];
            length[n] = committed; length[p] = committed; is_second[p] = is_second[n] }
    :: d_step { supports(n, n) && supports(p, n) && !length[n] -> assert(!committed) }
    od
}

proctype former_leader() {
end:
    do
    :: d_step { recovering[0] -> heard[LEARNER] = true; length[0] = (differ(0, LEARNER) -> 0 : length[0]) }
    :: d_step { recovering[0] && heard[1] && heard[2] && has_asked_enough ->
            recovering[0] = false; bar[0] = max(reported[1], reported[2]);
            length[0] = (forgets_unshared -> min(length[0], bar[0]) : length[0]);
            had_rejoined[1] = false; had_rejoined[2] = false; reported[1] = 0; reported[2] = 0 }
    od
}

init {
    byte a, b, c;
    atomic {
        select(a : 0 .. TAIL); select(b : 0 .. TAIL); select(c : 0 .. TAIL);
        length[0] = TAIL; length[1] = a; length[2] = b; length[LEARNER] = c;
        committed = max(a, b);
        if
        :: skip
        :: is_second[0] = true; disk_went_bad = true
        fi;
        if :: skip :: recovering[1] = true :: recovering[1] = true; recovering[2] = true fi; /* They have rebooted too. */
        recovering[0] = true;
        run former_leader(); run peer(1); run peer(2);
        run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1)
    }
}
