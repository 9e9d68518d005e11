/*
 * A voter that is gone is dropped through the log, so that the rest
 * can recover from each other, and a start asks no spare that was never announced.
 *
 * Silence cannot be told from slowness, so any voter may be dropped at any time. That also covers a node
 * that has its silent peers dropped before it stops cleanly.
 *
 * Each entry is a change of members, and stands for the transfers before it too. One is undecided at a
 * time. All logs are prefixes of one, since an election cuts off at once what its winner lacks.
 * A recovery is one step, which hears any set of nodes and copies the best of their logs.
 *
 * Left out: terms, late messages and crash vectors (rejoin.pml), moves (stand_in.pml, census.pml), and
 * transfers behind an undecided change (change_in_flight.pml).
 */

#ifndef N
#define N 3
#endif
#ifndef SPARES
#define SPARES 1
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef REWINDS
#define REWINDS 2
#endif
#ifndef VICTIMS
#define VICTIMS (ALL - WANTED + 1) /* The wanted nodes are alike, so one of them stands for any. */
#endif
#ifndef FIRST
#define FIRST WANTED /* The voters at the start. */
#endif

#define NODES (N + SPARES)
#define WANTED ((1 << N) - 1)
#define ALL ((1 << NODES) - 1)
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1))
#define most(some, all) (2 * count((some) & (all)) > count(all))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The log. A node is announced as a learner, and stays so as a voter until it is dropped. */
byte voters[ENTRIES + 1], announced[ENTRIES + 1], last, committed;

byte length[NODES];
byte unsure;      /* Those that do not know whether their last entry is committed. */
byte recovering;
byte bad;         /* Those on old disks that have not caught up. */
byte members = FIRST | WANTED; /* Those whose disks count against the limit. */
byte rewinds;
byte lost[NODES]; /* For one planted fault: the members in an entry that was cut off, which this node still has. */

hidden byte i, set, newest, needed, best, heard;

#define applied(n) (length[n] - (unsure >> (n) & 1))
#define is_up(n) (!(recovering >> (n) & 1))
#define leads(n) (is_up(n) && length[n] == last && committed == last && applied(n) == last && (voters[last] >> (n) & 1))

/* The nodes that take part and have at least, or at most, so many entries. */
inline holding(least) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] >= least) << i } }
inline not_beyond(limit) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] <= limit) << i } }

inline propose(n, new_voters, new_announced) {
    voters[last + 1] = new_voters; announced[last + 1] = new_announced;
    last++; length[n] = last; unsure = unsure | 1 << n
}

/* A node that is dropped counts against the limit on disks until every voter has that entry. */
inline release_disks() {
    holding(committed);
#ifdef A_DISK_IS_FREE_AT_THE_DROP
    set = ALL;
#endif
#ifdef A_WANTED_DISK_IS_FREED_TOO
    members = ((voters[committed] & ~set) -> members : announced[committed]) | announced[last]
#else
    members = ((voters[committed] & ~set) -> members : announced[committed] | WANTED) | announced[last]
#endif
}

/* Whom a start must hear if it has heard `heard`, in `needed`, and the best of their logs, in `best`. */
inline weigh() {
    newest = 0;
    for (i : 0 .. NODES - 1) { newest = ((heard >> i & 1) -> max(newest, applied(i)) : newest) }
#ifdef ASKS_ONLY_VOTERS
    needed = voters[newest];
#else
    needed = announced[newest];
#endif
    best = newest;
    for (i : 0 .. NODES - 1) { best = ((heard >> i & 1) -> max(best, length[i]) : best) }
#if !defined(ASKS_ONLY_VOTERS) && !defined(IGNORES_UNAPPLIED_ANNOUNCEMENTS)
    needed = needed | announced[best];
#endif
    /* Voters that have forgotten nothing, and have a part in every quorum, excuse it from hearing the learners. */
    set = heard & voters[newest] & ~recovering;
#ifdef HALF_IS_ALWAYS_ENOUGH
    needed = (2 * count(set) >= count(voters[newest]) -> voters[newest] : needed);
#else
    needed = (2 * count(set) + (best == newest) > count(voters[newest]) -> voters[newest] : needed);
#endif
#ifdef AN_UNDECIDED_DROP_COUNTS
    for (i : 0 .. NODES - 1) { needed = ((heard >> i & 1) && lost[i] && length[i] == best -> lost[i] : needed) }
#endif
    skip
}

#ifdef DROPS_TO_ONE
#define FEWEST 1
#else
#define FEWEST (N - 1)
#endif
/* Without a majority of wanted nodes, no announcement could ever be enough. */
#define may_stay(set) (count(set) >= FEWEST && most(WANTED, set))

proctype pair(byte n, p) {
end:
    do
    :: d_step { leads(n) && last < ENTRIES && !(announced[last] >> p & 1) && announced[last] == voters[last] ->
            propose(n, voters[last], announced[last] | 1 << p); release_disks() }
    :: d_step { leads(n) && last < ENTRIES && ((announced[last] & ~voters[last]) >> p & 1) && count(voters[last]) <= N ->
            holding(last);
            if
#ifdef ANY_MAJORITY_HAS_THE_ANNOUNCEMENT
            :: true ->
#else
            :: most(set & voters[last], WANTED) ->
#endif
                propose(n, voters[last] | 1 << p, announced[last])
            :: else
            fi }
    :: d_step { leads(n) && last < ENTRIES && (announced[last] >> p & 1) && may_stay(voters[last] & ~(1 << p)) ->
            propose(n, voters[last] & ~(1 << p), announced[last] & ~(1 << p)) }
    /* An append, which also says how much is committed. */
    :: d_step { is_up(n) && is_up(p) && length[n] == last && (voters[applied(n)] >> n & 1) &&
                ((announced[last] | announced[committed]) >> p & 1) ->
            length[p] = last; lost[p] = 0; unsure = unsure & ~(1 << p) | (unsure >> n & 1) << p; release_disks() }
    od
}

proctype node(byte n) {
    byte choice;
end:
    do
    /* It commits as the leader. */
    :: d_step { is_up(n) && length[n] == last && applied(n) < last && (voters[applied(n)] >> n & 1) ->
            holding(last);
            if
            :: most(set, voters[applied(n)]) -> committed = last; unsure = unsure & ~(1 << n); release_disks()
            :: else
            fi }
    /* It is elected without the last entry. */
    :: d_step { is_up(n) && length[n] < last && (voters[applied(n)] >> n & 1) ->
            not_beyond(length[n]);
            if
            :: most(set, voters[applied(n)]) ->
                assert(length[n] >= committed);
#ifdef AN_UNDECIDED_DROP_COUNTS
                for (i : 0 .. NODES - 1) { lost[i] = (length[i] == last -> announced[last] : lost[i]) }
#endif
                voters[last] = 0; announced[last] = 0; last--;
                for (i : 0 .. NODES - 1) {
                    unsure = (length[i] > last -> unsure & ~(1 << i) : unsure);
                    length[i] = (length[i] > last -> last : length[i])
                }
            :: else
            fi }
    /* It reboots on any earlier disk. One that reboots on its own is to the rest like one that is slow. */
    :: atomic { rewinds < REWINDS && (VICTIMS >> n & 1) && 2 * count((bad | 1 << n) & members) < N ->
            select(choice : 0 .. ENTRIES);
            if
            :: choice <= length[n] ->
                rewinds++; length[n] = choice; bad = bad | 1 << n; recovering = recovering | 1 << n;
                if
                :: choice > 0 -> unsure = unsure | 1 << n
                :: choice <= committed -> unsure = unsure & ~(1 << n)
                fi
            :: else
            fi;
            choice = 0 }
    od
}

/* Any node among these may recover by hearing just these. */
proctype poll(byte nodes) {
    byte n;
end:
    do
    :: atomic { recovering & nodes ->
            select(n : 0 .. NODES - 1);
            d_step {
                heard = nodes; weigh();
#ifdef OLD_DISKS_ARE_KNOWN
                /* Its masters have told it. Unless half of the voters have rejoined, it hears every wanted node. */
                needed = ((bad >> n & 1) && 2 * count(set) + (best == newest) <= count(voters[newest]) -> needed | WANTED : needed);
#endif
                if
                :: ((recovering & nodes) >> n & 1) && !(needed & ~heard) ->
#ifdef REACH
                    assert(count(heard) >= N); /* It does without a wanted node, and without any spare. */
#endif
                    length[n] = best; unsure = unsure & ~(1 << n) | (best > newest) << n;
                    recovering = recovering & ~(1 << n);
                    bad = (best >= committed -> bad & ~(1 << n) : bad)
                :: else
                fi;
                n = 0
            } }
    od
}

init {
    byte n, p;
    atomic {
        voters[0] = FIRST; announced[0] = FIRST;
        for (n : 1 .. ALL) { run poll(n) }
        for (n : 0 .. NODES - 1) {
            run node(n);
            for (p : 0 .. NODES - 1) {
                if
                :: n != p -> run pair(n, p)
                :: else
                fi
            }
        }
    }
}
