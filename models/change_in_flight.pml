/*
 * Transfers that are in flight behind a change of voters. dropping.pml leaves these out.
 *
 * A leads, and entry 1 drops C, or with PROMOTION makes it the third voter. Raft goes by the old voters until
 * the leader has applied that entry. What must hold: if A or B comes back on an old disk at any moment, the logs
 * of those that it then takes for the voters have every commit.
 */

#define A 0
#define B 1
#define C 2
#define ENTRIES 3
#define max(a, b) ((a) > (b) -> (a) : (b))

/* On each disk: how many entries, and whether the change is known to be committed. */
byte length[3];
bool knows[3];
byte last = 1, committed;

#ifdef PROMOTION
#define is_voter(is_known) (is_known)
#ifdef COUNTS_BEFORE_IT_KNOWS
#define c_counts (committed > 0)
#else
#define c_counts (committed > 0 && knows[C])
#endif
#else
#define is_voter(is_known) (!(is_known))
#ifdef THE_DROPPED_COUNTS
#define c_counts (committed == 0)
#else
#define c_counts false
#endif
#endif

#define target(peer) (is_voter(knows[peer] || knows[C]) -> max(length[peer], length[C]) : length[peer])

active proctype group() {
    byte n, upto;
end:
    do
    :: last < ENTRIES -> last++
    :: atomic {
            select(n : A .. C); select(upto : 1 .. ENTRIES);
            if
            :: upto >= length[n] && upto <= last -> length[n] = upto; knows[n] = committed > 0
            :: upto > committed && (length[A] >= upto) + (length[B] >= upto) + (c_counts && length[C] >= upto) >= 2 ->
                committed = upto
            :: else
            fi;
#ifdef REACH
            assert(committed < ENTRIES || length[B] == ENTRIES);
#endif
            assert(target(A) >= committed && target(B) >= committed);
            n = 0; upto = 0
        }
    od
}
