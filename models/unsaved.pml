/*
 * Replicas that apply what their own disks do not have yet. Each has a state in memory, and an older
 * one on a disk that may never catch up. A checkpoint of what it has applied may be ahead of its log.
 *
 * A log has up to two entries, and is a number: two bits for the term of each entry, the first entry lowest. An append brings a
 * follower level with the leader. What a leader or candidate has counted outlives the power cut of
 * whoever gave it. The follower's early commit is here too.
 *
 * Left out: old disks and changes of members, which are in `rejoin.pml`, and so rule 4. A power cut
 * must be harmless without its help.
 */

#define TERMS 2
#define CUTS 1
#define NOBODY 3

#define length(log) ((log) > 3 -> 2 : ((log) > 0 -> 1 : 0))
#define upto(log, count) ((log) & ((1 << 2 * (count)) - 1))
#define last_term(log) ((log) > 3 -> (log) >> 2 : (log))
#define holds(log, part) (upto(log, length(part)) == (part))
#define is_current(log, other) (last_term(log) > last_term(other) || last_term(log) == last_term(other) && length(log) >= length(other))
#define is_saved(n) (saved[n].term == memory[n].term && saved[n].vote == memory[n].vote && saved[n].log == memory[n].log)
#define keeps(n, part) (holds(saved[n].log, part) || holds(checkpoint[n], part))

typedef Copy { byte term; byte vote = NOBODY; byte log }
Copy memory[3], saved[3];
byte applied[3], checkpoint[3]; /* Logs too. */
bool stands[3], leads[3];
byte acknowledged[9]; /* By leader and follower: a length. */
byte chosen; /* The longest log that anyone has applied. */
byte led; /* One bit for each term. */
byte cuts;

#ifdef LEADER_COUNTS_ITSELF
#define matched(n, m) (n == m -> length(memory[n].log) : acknowledged[3 * n + m])
#else
#define matched(n, m) (n == m -> (holds(memory[n].log, saved[n].log) -> length(saved[n].log) : 0) : acknowledged[3 * n + m])
#endif
#ifdef ANNOUNCES_UNSAVED
#define announced(n) (length(memory[n].log))
#else
#define announced(n) matched(n, n)
#endif
#ifdef FOLLOWER_COUNTS_ITSELF
#define own(n) memory[n].log
#else
#define own(n) saved[n].log
#endif

inline apply(n, part) {
    assert(holds(chosen, part) || holds(part, chosen));
    assert(keeps(0, part) + keeps(1, part) + keeps(2, part) >= 2);
    applied[n] = part;
    if :: part > chosen -> chosen = part :: else fi
}

inline follow(n, in_term) {
    if :: in_term > memory[n].term -> memory[n].term = in_term; memory[n].vote = NOBODY :: else fi;
    stands[n] = false; leads[n] = false;
    acknowledged[3 * n] = 0; acknowledged[3 * n + 1] = 0; acknowledged[3 * n + 2] = 0
}

proctype replica(byte n) {
end:
    do
    :: d_step { !is_saved(n) -> saved[n].term = memory[n].term; saved[n].vote = memory[n].vote; saved[n].log = memory[n].log }
    :: d_step { checkpoint[n] != applied[n] -> checkpoint[n] = applied[n] }
    :: d_step { !leads[n] && memory[n].term < TERMS -> memory[n].term++; memory[n].vote = n; stands[n] = true }
    :: d_step { leads[n] && memory[n].log < 4 -> memory[n].log = memory[n].log | memory[n].term << 2 * length(memory[n].log) }
    :: d_step { cuts < CUTS ->
            cuts++;
            memory[n].term = saved[n].term; memory[n].vote = saved[n].vote; memory[n].log = saved[n].log;
            follow(n, 0);
            applied[n] = checkpoint[n];
#ifndef KEEPS_OVERTAKEN_LOG
            /* A log that does not reach the checkpoint gives way to it, and so does its term. */
            if :: !holds(memory[n].log, checkpoint[n]) -> memory[n].log = checkpoint[n] :: else fi;
            if :: memory[n].term < last_term(checkpoint[n]) -> memory[n].term = last_term(checkpoint[n]); memory[n].vote = n :: else fi;
#endif
            assert(holds(memory[n].log, applied[n])) }
    od
}

/* What passes between a candidate or leader `n` and a peer `m`. The third replica is `3 - n - m`. */
proctype pair(byte n; byte m) {
end:
    do
    :: d_step { stands[n] && is_current(memory[n].log, memory[m].log) &&
#ifndef STANDS_UNSAVED
                is_saved(n) &&
#endif
                (memory[m].term < memory[n].term || memory[m].term == memory[n].term && memory[m].vote == NOBODY) ->
            follow(m, memory[n].term); memory[m].vote = n }
    :: d_step { stands[n] && memory[m].term == memory[n].term && memory[m].vote == n &&
#ifndef VOTES_UNSAVED
                is_saved(m) &&
#endif
                true ->
            assert(!(led & 1 << memory[n].term));
            assert(holds(memory[n].log, chosen) || memory[n].term < last_term(chosen));
            led = led | 1 << memory[n].term; stands[n] = false; leads[n] = true }
    :: d_step { leads[n] && memory[m].term <= memory[n].term ->
            follow(m, memory[n].term);
            if :: !holds(memory[m].log, memory[n].log) -> memory[m].log = memory[n].log :: else fi;
            if :: applied[n] > applied[m] -> apply(m, applied[n]) :: else fi }
    :: d_step { leads[n] && memory[m].term == memory[n].term && holds(memory[n].log, memory[m].log) &&
#ifndef ACKNOWLEDGES_UNSAVED
                is_saved(m) &&
#endif
                true -> acknowledged[3 * n + m] = length(memory[m].log) }
    /* Any two disks will do, so the leader's own need not be one of them. */
    :: d_step { leads[n] && last_term(memory[n].log) == memory[n].term && matched(n, m) == length(memory[n].log) &&
                (matched(n, n) == length(memory[n].log) || matched(n, 3 - n - m) == length(memory[n].log)) ->
            apply(n, memory[n].log) }
    :: d_step { leads[n] && memory[m].term == memory[n].term && last_term(memory[n].log) == memory[n].term &&
                announced(n) == length(memory[n].log) && own(m) == memory[n].log && memory[m].log == memory[n].log ->
            apply(m, memory[m].log) }
    od
}

init {
    atomic {
        run replica(0); run replica(1); run replica(2);
        run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1)
    }
}
