/*
 * Which sets of regions are a quorum while regions are added and retired. It is `crates/clock/src/master/voters.rs`.
 *
 * The operator changes the set twice, and each region learns of it any time late, or skips one change. A region that
 * is added first hears one that runs. One that is retired has no node left, but its masters may still vote.
 * Two regions that count quorums must count two that share a region.
 */
#define R 4
#define ALL ((1 << R) - 1)
#define has(set, r) ((set) >> (r) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define first(set) ((set) & -(set))
#define is_quorum_of(set, of) (2 * count((set) & (of)) + ((first(of) & (set)) != 0) > count(of))
#ifdef COUNTS_THE_NEWEST
#define is_quorum(set, r) is_quorum_of(set, voters[r])
#else
#define hardest(set, r) (fewest[r] | most[r] & ~(set))
#define is_quorum(set, r) (hardest(set, r) == 0 || is_quorum_of(set, hardest(set, r)))
#endif

byte newest, changes, voters[R], fewest[R], most[R];
byte me, r, one, other;
bool all;

inline heed(me, r) { fewest[me] = fewest[me] & fewest[r]; most[me] = most[me] | most[r] }
inline take(me, set) { voters[me] = set; fewest[me] = fewest[me] & set; most[me] = most[me] | set }

active proctype world() {
    atomic {
        select (newest : 1 .. ALL);
        for (r : 0 .. R - 1) { voters[r] = newest * has(newest, r); fewest[r] = voters[r]; most[r] = voters[r] }
    }
    do
    :: atomic {
        select (me : 0 .. R - 1); select (r : 0 .. R - 1);
        if
        :: changes < 2 && newest != 1 << me && (has(newest, me) || voters[me] == 0) -> newest = newest ^ 1 << me; changes++
        :: voters[me] != 0 && has(newest, me) -> take(me, newest)
        :: voters[me] != 0 && voters[r] != 0 -> heed(me, r)
        :: voters[me] == 0 && has(newest, me) && voters[r] != 0 && has(newest, r) ->
            fewest[me] = newest; take(me, newest);
#ifndef HEEDS_NOBODY
            heed(me, r)
#endif
        /* Another has closed its range on our set. */
        :: voters[me] != 0 && has(voters[me], r) && fewest[r] == voters[me] && most[r] == voters[me] ->
            fewest[me] = voters[me]; most[me] = voters[me]
        :: voters[me] != 0 ->
            all = true; one = 0;
            for (r : 0 .. R - 1) {
                one = one | (has(voters[me], r) && voters[r] == voters[me]) << r
            }
#ifdef A_QUORUM_SETTLES
            all = is_quorum_of(one, voters[me]);
#else
            all = one == voters[me];
#endif
            fewest[me] = (all -> voters[me] : fewest[me]); most[me] = (all -> voters[me] : most[me])
        :: skip
        fi;
        d_step {
            for (me : 0 .. R - 1) { for (r : 0 .. R - 1) {
                if
                :: me < r && has(newest, me) && has(newest, r) && voters[me] != 0 && voters[r] != 0 ->
                    /* The best that the two can do is to share all regions out. */
                    for (one : 0 .. ALL) {
                        other = ALL - one;
                        assert(!(has(one, me) && has(other, r) && is_quorum(one & voters[me], me) && is_quorum(other & voters[r], r)))
                    }
                :: else
                fi
            } }
            me = 0; r = 0; one = 0; other = 0; all = false
        }
    }
    od
}
