/*
 * When a start may do without its search, although a voter runs twice and the first process may wake at any time.
 *
 * A and C keep a group. B is taken back, and D then replaces A or C. C may be started again as C2, and A may be
 * put back on an old disk, with or without its old cluster file. Only one of the two may count as a bad disk.
 *
 * The claim: no majority acts by members that the group has left.
 * Left out: logs and terms (`rejoin.pml`), and the search itself, which here finds the group at once (`search.pml`).
 */
#define A 0
#define B 1
#define C 2
#define D 3
#define C2 4
#ifndef GONE
#define GONE A
#endif

#define only(p) (1 << (p))
#define node(p) ((p) == C2 -> C : (p))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define LAST 3
#define voters(n) ((n) == 0 -> only(A) | only(C) : ((n) == 1 -> 7 : ((n) == 2 -> 15 : 15 & ~only(GONE))))

/* How many changes of members the group has made, and each process knows of. */
byte changes, at[5], changes_before_c2 = LAST;
/* Processes that have rejoined, and that know of C2. */
byte rejoined = 15, knows;
bool is_put_back, has_old_file;
/* At A: the nodes that have reported, and those that said that they have rejoined. */
byte reported, vouching;
byte p, set, nodes;

#define is_twin_of(p, others) ((p) == C && (knows & (others)))
#ifdef ONE_OF_TWO_IS_ENOUGH
#define may_hear_only_a_twin false
#elif defined(STOCK_SERVERS)
#define may_hear_only_a_twin (changes >= 2 && !has_old_file)
#else
#define may_hear_only_a_twin (changes >= 2)
#endif

inline pick(value, limit) {
    value = 0;
    do :: value < (limit) -> value++ :: break od
}

active proctype world() {
    do
    /* Some processes meet. If they are a majority by the newest members that they know, they act. */
    :: atomic {
        pick(set, 31); set = set & rejoined;
        set = (is_twin_of(C, set) -> set & ~only(C) : set);
        d_step {
            byte newest = 0;
            for (p : A .. C2) {
                if
                :: set & only(p) -> nodes = nodes | only(node(p)); newest = (at[p] > newest -> at[p] : newest)
                :: else
                fi
            }
            if
            :: 2 * count(nodes & voters(newest)) > count(voters(newest)) ->
                assert(newest == changes);
                changes = (changes < LAST -> changes + 1 : LAST); newest = changes
            :: else
            fi;
            for (p : A .. C2) { at[p] = (set & only(p) -> newest : at[p]) }
            knows = (knows & set -> knows | set : knows);
            p = 0; set = 0; nodes = 0; newest = 0
        }
    }
    /* C2 recovers from every other voter. */
    :: d_step {
        !knows && !is_put_back && (voters(changes) & only(C)) ->
        knows = voters(changes) & ~only(C) | only(C2); rejoined = rejoined | only(C2); at[C2] = changes;
        changes_before_c2 = changes
    }
    :: atomic {
        !is_put_back && (!knows || changes == LAST) ->
        is_put_back = true; rejoined = rejoined & ~only(A);
        pick(p, at[A]); at[A] = p; p = 0;
        knows = (at[A] > changes_before_c2 -> knows : knows & ~only(A));
        if :: has_old_file = true :: skip fi
    }
    :: atomic {
        !(rejoined & only(A)) -> pick(p, C2);
        d_step {
            if
            :: (rejoined & only(p)) && !is_twin_of(p, only(A)) ->
                if
                :: (knows & only(p)) && !(knows & only(A)) ->
#ifndef KEEPS_A_TWINS_WORD
                    vouching = vouching & ~only(C);
#endif
                    knows = knows | only(A)
                :: else
                fi;
                reported = reported | only(node(p)); vouching = vouching | only(node(p));
                at[A] = (at[p] > at[A] -> at[p] : at[A])
            :: else
            fi;
            set = voters(at[A]);
            if
            :: !(set & ~reported & ~only(A)) && 2 * count(vouching & set) >= count(set) &&
               !(count(set) == 2 && may_hear_only_a_twin) -> rejoined = rejoined | only(A)
            :: else
            fi;
            p = 0; set = 0
        }
    }
    :: d_step {
        !(rejoined & only(A)) ->
        rejoined = rejoined | only(A); at[A] = changes; knows = (knows -> knows | only(A) : 0)
    }
    od
}
