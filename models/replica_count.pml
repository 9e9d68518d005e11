/*
 * A group whose number of replicas changes from N to TO, as in replication/src/replica/members.rs.
 *
 * The log has the *count*, which decides the quorums and how many voters there may be. It changes by one, in an entry of
 * its own: up when there is a voter too many, and down when there is none. Any voter may be dropped meanwhile. The disk of a node
 * that is neither wanted nor a member is *free*: it may be old too, beside the one bad disk that the limit allows.
 *
 * A start of an even group does without some nodes, but only if its log has the count that its cluster file wants. A start
 * that searches has the newest file (census.pml). Any other may have the founding one. All else is as in even.pml, but
 * that no memory is put back without a signal, which no odd group bears.
 */

#ifndef N
#define N 3
#endif
#ifndef TO
#define TO 4
#endif
#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef REWINDS
#define REWINDS 2
#endif
#ifndef VICTIMS
#define VICTIMS 255
#endif
#ifndef LEADERS
#define LEADERS 255 /* The nodes that may propose. Any may be elected. */
#endif
#ifndef FIRST
#define FIRST ((1 << N) - 1) /* The voters at the start. */
#endif

#if TO > N
#define NODES TO
#else
#define NODES N
#endif
#define ALL ((1 << NODES) - 1)
#define WANTED ((1 << TO) - 1)
#define size(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* The log. A node is announced as a learner, and stays so as a voter until it is removed. */
byte voters[ENTRIES + 1], announced[ENTRIES + 1], count[ENTRIES + 1], last, committed;

#define is_even(at) (count[at] % 2 == 0)
#ifdef QUORUMS_STAY_AS_FOUNDED
#define quorum(at) (N % 2 == 0 -> (size(voters[at]) + 3) / 2 : size(voters[at]) / 2 + 1)
#else
#define quorum(at) (is_even(at) -> (size(voters[at]) + 3) / 2 : size(voters[at]) / 2 + 1)
#endif
#define enough(some, at) (size((some) & voters[at]) >= quorum(at))

byte length[NODES];
byte unsure;      /* Those that do not know whether their last entry is committed. */
byte recovering;
byte bad;         /* Those that have forgotten, and have not caught up. */
byte rewinds;

hidden byte i, set, newest, best, heard, slack, ok;

#define applied(n) (length[n] - (unsure >> (n) & 1))
#define is_up(n) (!(recovering >> (n) & 1))
#define leads(n) (is_up(n) && length[n] == last && committed == last && applied(n) == last && ((voters[last] & LEADERS) >> (n) & 1) && last < ENTRIES)
#define counted (WANTED | announced[committed] | announced[last])

inline holding(least) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] >= least) << i } }
inline not_beyond(limit) { set = 0; for (i : 0 .. NODES - 1) { set = set | (is_up(i) && length[i] <= limit) << i } }

inline propose(n, new_voters, new_announced, new_count) {
    voters[last + 1] = new_voters; announced[last + 1] = new_announced; count[last + 1] = new_count;
    last++; length[n] = last; unsure = unsure | 1 << n
}

/* Whether n may rejoin if it has heard `heard`, in `ok`, and its target, in `best`. */
inline weigh(n) {
    newest = 0;
    for (i : 0 .. NODES - 1) { newest = ((heard >> i & 1) -> max(newest, applied(i)) : newest) }
    best = newest;
    for (i : 0 .. NODES - 1) { best = (((heard & voters[newest]) >> i & 1) -> max(best, length[i]) : best) }
    /* It needs no search if voters that have rejoined meet every quorum. */
    set = heard & voters[newest] & ~recovering;
    ok = 2 * size(set) + (is_even(newest) && size(voters[newest]) > 2) > size(voters[newest]) ||
        set && 2 * size(set) == size(voters[newest]) && voters[best] == voters[newest] && announced[best] == announced[newest];
    slack = (is_even(newest) -> (min(size(voters[newest]), count[newest]) + 3) / 2 - 2 : 0);
#ifndef SLACK_WHILE_THE_COUNT_CHANGES
    slack = (count[newest] == TO || ok && count[newest] == N -> slack : 0);
#endif
    ok = size(voters[newest] & ~heard) <= slack && enough(heard, newest) && (ok || size(ALL & ~heard) <= slack)
}

proctype pair(byte n, p) {
end:
    do
    :: d_step { leads(n) && ((WANTED & ~announced[last]) >> p & 1) && announced[last] == voters[last] ->
            propose(n, voters[last], announced[last] | 1 << p, count[last]) }
    :: d_step { leads(n) && ((announced[last] & ~voters[last]) >> p & 1) && size(voters[last]) <= count[last] ->
            propose(n, voters[last] | 1 << p, announced[last], count[last]) }
    :: d_step { leads(n) && n != p && (announced[last] >> p & 1) && size(voters[last] & ~(1 << p)) >= max(count[last] - 1, 2) ->
            propose(n, voters[last] & ~(1 << p), announced[last] & ~(1 << p), count[last]) }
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
    :: d_step { leads(n) && last == ENTRIES - 1 -> propose(n, voters[last], announced[last], count[last]) }
#ifdef THE_COUNT_RISES_FIRST
    :: d_step { leads(n) && count[last] < TO -> propose(n, voters[last], announced[last], count[last] + 1) }
#else
    :: d_step { leads(n) && count[last] < TO && size(voters[last]) > count[last] ->
            propose(n, voters[last], announced[last], count[last] + 1) }
#endif
    :: d_step { leads(n) && count[last] > TO && size(voters[last]) <= count[last] ->
            propose(n, voters[last], announced[last], count[last] - 1) }
    :: d_step { is_up(n) && length[n] == last && applied(n) < last && ((voters[applied(n)] & LEADERS) >> n & 1) ->
            holding(last);
            /* A voter stops counting when its drop is proposed. */
            set = (size(voters[last]) < size(voters[last - 1]) && quorum(last) == quorum(last - 1) -> set & voters[last] : set);
            if
            :: enough(set, applied(n)) ->
                committed = last; unsure = unsure & ~(1 << n);
                assert(2 * size(set & voters[last - 1]) > min(count[last - 1], count[last]))
            :: else
            fi }
    /* It is elected without the last entry. */
    :: d_step { is_up(n) && length[n] < last && (voters[applied(n)] >> n & 1) ->
            not_beyond(length[n]);
            if
            :: enough(set, applied(n)) ->
                assert(length[n] >= committed);
                voters[last] = 0; announced[last] = 0; count[last] = 0; last--;
                for (i : 0 .. NODES - 1) {
                    unsure = (length[i] > last -> unsure & ~(1 << i) : unsure);
                    length[i] = (length[i] > last -> last : length[i])
                }
            :: else
            fi }
    /* It reboots on any earlier disk. */
    :: atomic { rewinds < REWINDS && (VICTIMS >> n & 1) &&
#ifdef TWO_BAD_DISKS
                size((bad | 1 << n) & counted) <= 2 ->
#else
                size((bad | 1 << n) & counted) <= 1 ->
#endif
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
    /* It recovers by hearing any set of nodes. */
    :: atomic { recovering >> n & 1 ->
            do :: choice < ALL -> choice++ :: break od;
            d_step {
                heard = choice | 1 << n; weigh(n);
                if
                :: ok ->
#ifdef REACH
                    assert(count[newest] != TO || size(voters[newest]) != TO);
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
        voters[0] = FIRST; announced[0] = FIRST; count[0] = N;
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
