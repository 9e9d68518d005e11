/*
 * A group of four or six voters, whose members change. Any two of its quorums share two replicas, so a start does
 * without some voters, and one machine's memory may be put back with no signal.
 *
 * The last MOVES founders are replaced by new nodes. Any voter may be dropped, and any spare may stand in. The disk of a
 * node that is neither wanted nor a member is *free*: it may be old too, beside the one bad disk that the limit allows.
 *
 * One entry is undecided at a time. All logs are prefixes of one, since an election cuts off at once what its winner
 * lacks. A recovery is one step, which hears any set of nodes and copies the best of the voters' logs. An empty disk
 * is one that is put back to the founding. A start that searches has the newest cluster file (census.pml).
 *
 * Left out: terms, votes and late messages (rejoin.pml), and a leader whose memory is put back (forked_leader.pml).
 */

#ifndef N
#define N 4
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef SPARES
#define SPARES 0
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef REWINDS
#define REWINDS 2
#endif
#ifndef FIRST
#define FIRST ((1 << N) - 1) /* The voters at the start. */
#endif
#ifndef VICTIMS
#define VICTIMS 255
#endif
#ifndef LEADERS
#define LEADERS 255 /* The nodes that may propose. Any may be elected. */
#endif

#define NODES (N + MOVES + SPARES)
#define ALL ((1 << NODES) - 1)
#define WANTED (((1 << (N - MOVES)) - 1) | (((1 << MOVES) - 1) << N))
#define SPARE (((1 << SPARES) - 1) << (N + MOVES))
#define MAJORITY (N / 2 + 1)
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1) + ((m) >> 7 & 1))
#define max(a, b) ((a) > (b) -> (a) : (b))

#if defined(A_MOVE_TAKES_A_MAJORITY)
#define quorum(all) (count(all) > N -> MAJORITY : (count(all) + 3) / 2)
#elif defined(A_DROP_LOWERS_THE_QUORUM)
#define quorum(all) (count(all) < N -> count(all) / 2 + 1 : (count(all) + 3) / 2)
#else
#define quorum(all) ((count(all) + 3) / 2)
#endif
#define enough(some, all) (count((some) & (all)) >= quorum(all))
#ifdef SEARCH_MISSES_A_MINORITY
#define MISSED (MAJORITY - 1)
#else
#define MISSED (MAJORITY - 2)
#endif

/* The log. A node is announced as a learner, and stays so as a voter until it is removed. */
byte voters[ENTRIES + 1], announced[ENTRIES + 1], last, committed;

byte length[NODES];
byte unsure;      /* Those that do not know whether their last entry is committed. */
byte recovering;
byte bad;         /* Those that have forgotten, and have not caught up. */
byte rewinds;

hidden byte i, set, newest, asked, best, heard, ok;

#define applied(n) (length[n] - (unsure >> (n) & 1))
#define is_up(n) (!(recovering >> (n) & 1))
#define leads(n) (is_up(n) && length[n] == last && committed == last && applied(n) == last && ((voters[last] & LEADERS) >> (n) & 1) && last < ENTRIES)
#define counted (WANTED | announced[committed] | announced[last])
#define is_in_place(all) (!((all) & ~WANTED & ~SPARE))

inline holding(least) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] >= least) << i } }
inline not_beyond(limit) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] <= limit) << i } }

inline propose(n, new_voters, new_announced) {
    voters[last + 1] = new_voters; announced[last + 1] = new_announced;
    last++; length[n] = last; unsure = unsure | 1 << n
}

/* Whether n may rejoin if it has heard `heard`, in `ok`, and its target, in `best`. */
inline weigh(n) {
    newest = 0;
    for (i : 0 .. NODES - 1) { newest = ((heard >> i & 1) -> max(newest, applied(i)) : newest) }
    best = newest;
    for (i : 0 .. NODES - 1) { best = (((heard & voters[newest]) >> i & 1) -> max(best, length[i]) : best) }
    ok = enough(heard, voters[newest]);
#ifdef ASKS_ONLY_VOTERS
    asked = voters[newest];
#else
    asked = (is_in_place(voters[newest]) -> announced[newest] | announced[best] : ALL);
#endif
    /* It needs no search if voters that have rejoined meet every quorum, and one of them may still have forgotten. */
    set = heard & voters[newest] & ~recovering;
    ok = ok && (count(asked & ~heard) <= MISSED || 2 * count(set) >= count(voters[newest])
#ifndef ANY_VOTERS_EXCUSE_THE_SEARCH
        && (enough(set, voters[newest]) || enough(heard & WANTED, voters[newest]))
#endif
        )
}

proctype pair(byte n, p) {
end:
    do
    :: d_step { leads(n) && (((WANTED | SPARE) & ~announced[last]) >> p & 1) && announced[last] == voters[last] &&
                count(bad & (counted | 1 << p)) <= 1 ->
            propose(n, voters[last], announced[last] | 1 << p) }
    :: d_step { leads(n) && ((announced[last] & ~voters[last]) >> p & 1) && count(voters[last]) <= N ->
            holding(last);
            if
#ifdef ANY_QUORUM_HAS_THE_ANNOUNCEMENT
            :: true ->
#else
            :: count(set & voters[last] & WANTED) >= MAJORITY || !is_in_place(voters[last]) ->
#endif
                propose(n, voters[last] | 1 << p, announced[last])
            :: else
            fi }
    :: d_step { leads(n) && n != p && (announced[last] >> p & 1) &&
                count(voters[last] & ~SPARE & ~(1 << p)) >= MAJORITY && count(voters[last] & ~(1 << p)) >= N - 1 ->
            propose(n, voters[last] & ~(1 << p), announced[last] & ~(1 << p)) }
    /* An append, which also says how much is committed. */
    :: d_step { is_up(n) && is_up(p) && length[n] == last && ((voters[applied(n)] & LEADERS) >> n & 1) &&
                ((announced[last] | announced[committed]) >> p & 1) ->
            length[p] = last; unsure = unsure & ~(1 << p) | (unsure >> n & 1) << p; bad = bad & ~(1 << p) }
    od
}

proctype node(byte n) {
    byte choice;
end:
    do
    /* A transfer. */
    :: d_step { leads(n) && last == ENTRIES - 1 -> propose(n, voters[last], announced[last]) }
    :: d_step { is_up(n) && length[n] == last && applied(n) < last && ((voters[applied(n)] & LEADERS) >> n & 1) ->
            holding(last);
#ifndef THE_DROPPED_COUNTS
            set = (count(voters[last]) < N && count(voters[last - 1]) == N -> set & voters[last] : set);
#endif
            if
            :: enough(set, voters[applied(n)]) -> committed = last; unsure = unsure & ~(1 << n)
            :: else
            fi }
    /* It is elected without the last entry. */
    :: d_step { is_up(n) && length[n] < last && (voters[applied(n)] >> n & 1) ->
            not_beyond(length[n]);
            if
            :: enough(set, voters[applied(n)]) ->
                assert(length[n] >= committed);
                voters[last] = 0; announced[last] = 0; last--;
                for (i : 0 .. NODES - 1) {
                    unsure = (length[i] > last -> unsure & ~(1 << i) : unsure);
                    length[i] = (length[i] > last -> last : length[i])
                }
            :: else
            fi }
    /* It reboots on any earlier disk. Or its memory is put back, and it runs on. */
    :: atomic { rewinds < REWINDS && (VICTIMS >> n & 1) &&
#ifdef TWO_BAD_DISKS
                count((bad | 1 << n) & counted) <= 2 ->
#else
                count((bad | 1 << n) & counted) <= 1 ->
#endif
            select(choice : 0 .. ENTRIES);
            if
            :: choice <= length[n] ->
                rewinds++; length[n] = choice; bad = bad | 1 << n;
                if
                :: recovering = recovering | 1 << n
#ifdef RESTORES
                :: !(bad & ~recovering & ~(1 << n)) -> skip
#endif
                fi;
                if
                :: choice > 0 -> unsure = unsure | 1 << n
                :: choice <= committed -> unsure = unsure & ~(1 << n)
                fi
            :: else
            fi;
            choice = 0 }
    /* It recovers by hearing any set of nodes. */
    :: atomic { recovering >> n & 1 ->
            do :: choice < ALL -> choice++ :: break od;
            d_step {
                heard = choice | 1 << n; weigh(n);
                if
                :: ok ->
#ifdef REACH
                    assert(count(voters[newest] & ~heard) < MAJORITY - 2);
#endif
                    if
                    :: best > applied(n) || best > length[n] ->
                        length[n] = max(best, length[n]); unsure = unsure & ~(1 << n) | (length[n] > newest) << n
                    :: else
                    fi;
                    recovering = recovering & ~(1 << n);
                    bad = bad & ~(1 << n)
                :: else
                fi;
                choice = 0
            } }
    od
}

init {
    byte n, p;
    atomic {
        voters[0] = FIRST; announced[0] = FIRST;
        for (n : 0 .. NODES - 1) {
            run node(n);
            for (p : 0 .. NODES - 1) {
                if
                :: n != p && (LEADERS >> n & 1) -> run pair(n, p)
                :: else
                fi
            }
        }
    }
}
