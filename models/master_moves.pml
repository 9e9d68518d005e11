/*
 * Masters that run inside nodes move one at a time: see cli/src/operate/move_masters.rs.
 *
 * Each epoch adds or removes one master. A master learns of an epoch any time later, or never, and raises its ceiling
 * with any quorum of the list that it has. Two quorums that share no master could each keep a time of their own.
 * What must hold: any two quorums that could serve at once share a master, and no step takes the quorum away.
 *
 * Before its epoch a master is a learner, which goes by its list and itself. An old master may be dead, and
 * any master silent, as a learner is that cannot serve. Both may only be cut off, so they still count in rival quorums.
 *
 * A master answers its peers whatever list it has, but only until that list drops it. A quorum serves only if all its
 * members do. Left out: liars, and the 11 s in which samples from before a step run out.
 */
#define N 6
#define EPOCHS 6
#define bit(m) (1 << (m))
#define has(set, m) (((set) >> (m)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define is_most(set, of) (2 * size((set) & (of)) > size(of))
#define is_quorum(set, e) is_most(set, list[e])
#define has_left(m) (bit(m) < list[knows[m]] && !has(list[knows[m]], m))
#ifdef COUNTS_BEFORE_IT_SERVES
#define may_count true
#else
#define may_count is_quorum(~bit(silent) & ~dead, epoch + 1)
#endif
#define each(m) for (m : 0 .. N - 1)

/* All three masters move in turn, each by an addition and a removal. */
byte list[EPOCHS + 1] = { 7, 15, 14, 30, 28, 60, 56 };
byte epoch, knows[N], me, silent, dead;
hidden short m, a, b, ok, current;
hidden byte serves[64];

/* Whether the masters in `set` can keep each other serving, each by its own list. */
inline check(set) {
    ok = set != 0;
    each (m) { ok = ok && (!has(set, m) || !has_left(m) && is_most(set, list[knows[m]] | bit(m))) }
}

active proctype cluster() {
    select (silent : 0 .. N);
    if :: dead = 0 :: silent > 2 -> dead = bit(2) fi;
    do
    :: atomic {
        select (me : 0 .. N - 1);
        if
        :: knows[me] < epoch -> if :: knows[me]++ :: knows[me] = epoch fi
        :: me == 0 && epoch < EPOCHS -> d_step {
            current = 0;
            each (m) { current = current | (knows[m] == epoch -> bit(m) : 0) }
#ifdef COUNTS_OLD_LISTS
            current = list[epoch];
#endif
            if
#ifdef SWAPS_AT_ONCE
            :: is_quorum(current, epoch) -> epoch = epoch + 2
#else
            :: is_quorum(current & ~bit(silent) & ~dead, epoch) && may_count -> epoch++
#endif
            :: else
            fi;
#ifndef SWAPS_AT_ONCE
            assert(is_quorum(~bit(silent) & ~dead, epoch))
#endif
        }
        :: skip
        fi;
        d_step {
            for (a : 0 .. 63) { check(a); serves[a] = ok }
            for (a : 1 .. 63) { for (b : 1 .. 63) { assert(!serves[a] || !serves[b] || (a & b)) } }
            me = 0
        }
    }
    od
}
