/*
 * Masters that do without a silent one, with no epoch. It is a design that is not built: see journal/placing-the-masters.md.
 *
 * N masters need all but one. A master may *pledge* to leave one out, which may only be cut off. Once it has seen that all the
 * others have pledged the same, it *commits*. A quorum of the shorter list then counts, if all its members have committed.
 * A master may take its commitment back at will, but its pledge only once it has seen a full quorum without that commitment.
 *
 * An epoch may add a master or remove one, and each node may go by either list. By the new one it counts no master that has
 * pledged, unless the epoch removes just the one that is left out. Master 0 lies, and counts in every quorum.
 * What must hold: any two quorums that count share an honest master.
 *
 * Left out: the age of answers, which a pledge would have to outlast; restarts of the time; and other regions.
 */
#ifndef N
#define N 5
#endif
#define NONE 7
#define ALL ((1 << N) - 1)
#define bit(m) (1 << (m))
#define has(set, m) (((set) >> (m)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define quorum(list) (size(list) > 3 -> (size(list) + 1) / 2 + 1 : 2)
#define honest(m) for (m : 1 .. N - 1)

byte pledge[N] = NONE, me, out, next, removed;
bool is_committed[N];
hidden short m, x, a, b, pledged, committed, unbound, members;
hidden byte counts[64];

inline count_quorums_of(list, willing) {
    members = (list) & (willing);
    for (a : 0 .. 63) { counts[a] = counts[a] || (a & members) == a && size(a) == quorum(list) }
}

inline look_at(left_out) {
    pledged = 1; committed = 1;
    honest (m) {
        pledged = pledged | (pledge[m] == left_out -> bit(m) : 0);
        committed = committed | (pledge[m] == left_out && is_committed[m] -> bit(m) : 0)
    }
}

inline check() {
    for (a : 0 .. 63) { counts[a] = 0 }
    count_quorums_of(ALL, ALL);
    for (x : 0 .. N - 1) { look_at(x); count_quorums_of(ALL & ~bit(x), committed) }
    unbound = 1 | bit(N);
    honest (m) { unbound = unbound | (pledge[m] == NONE || pledge[m] == removed -> bit(m) : 0) }
#ifdef COUNTS_THE_PLEDGED
    unbound = 63;
#endif
    count_quorums_of(next, unbound);
    for (a : 0 .. 63) { for (b : 0 .. 63) { assert(!counts[a] || !counts[b] || (a & b & ~1)) } }
}

active proctype masters() {
    /* N stands for an epoch that adds one. */
    select (removed : 0 .. N);
    next = ALL ^ bit(removed);
#ifdef NO_EPOCH
    next = ALL;
#endif
    do
    :: atomic {
        select (me : 1 .. N - 1); select (out : 0 .. N - 1);
        if
        :: pledge[me] == NONE && out != me -> pledge[me] = out
        :: pledge[me] == out -> d_step {
            look_at(out);
#ifdef COMMITS_ON_ITS_OWN
            pledged = ALL;
#endif
            is_committed[me] = (pledged | bit(out)) == ALL
        }
        :: is_committed[me] = false
        :: pledge[me] == out && !is_committed[me] -> d_step {
            look_at(out);
#ifdef UNPLEDGES_ON_ITS_OWN
            committed = 1;
#endif
            pledge[me] = (N - size(committed & ~1) >= quorum(ALL) -> NONE : out)
        }
#ifdef OLD_DISK
        :: me == 1 && out != me -> pledge[me] = out; is_committed[me] = true
#endif
        fi;
        d_step { check(); me = 0; out = 0 }
    }
    od
}
