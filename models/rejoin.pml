/*
 * Rule 4 and changes of membership: a Raft group whose replicas restart, come back on old or empty
 * disks, run twice, move to other nodes, and are stood in for. Write-offs are in generations.pml.
 *
 * A request and its answer are one step, which may come at any later time for as long as the asker
 * keeps its role. That is how messages are delayed: what a candidate or leader has counted outlives
 * the disk that it came from, and the rest of its quorum arrives afterwards. An append brings a
 * follower level with the leader, and a leader counts acknowledgements of its last entry only.
 * A membership is in force once it is known to be committed, as in the code.
 *
 * An old disk holds any prefix of the log, and has forgotten every later term, its vote and its
 * crash vector. The same disk may be put back more than once.
 *
 * Left out: pre-votes, checkpoints, the follower's early commit, cluster files that
 * differ, the entry that adds a learner, and forgetting a removed replica's incarnation. An erased
 * replica is one that never speaks again. A start that proves its disk is a pause.
 * A machine that is restored exits, and starts as from an old disk: see `mark.pml`.
 *
 * `search.pml` has the search for a group that goes on moving, and `stand_in.pml` has long runs of changes,
 * on more nodes than fit here. `even.pml` has the search of a group of four or six.
 *
 * To add a way of rejoining, add a step that ends in `rejoin`. To add a fault, add a step to
 * `process` with a budget of its own.
 */

#ifndef N
#define N 3        /* The configured number of replicas. */
#endif
#ifndef MOVES
#define MOVES 0    /* So many founders, the last ones, are to be replaced by new nodes. */
#endif
#ifndef SPARES
#define SPARES 0   /* 1: a node that is not wanted may stand in for the last founder, at any time. */
#endif
#ifndef TERMS
#define TERMS 2    /* Node 0 leads term 1 at the start. */
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* With the disk intact. */
#endif
#ifndef REWINDS
#define REWINDS 0
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef RESTORES
#define RESTORES 0 /* A follower's memory is put back, and nothing tells of it. forked_leader.pml has a leader's. */
#endif
#ifndef TWINS
#define TWINS 0    /* 1: node 1 is started elsewhere from an old disk, and its first process goes on. */
#endif
#ifndef RELEASES
#define RELEASES 0 /* 1: an operator may release any replica that is on its own good disk. */
#endif
#ifndef VICTIMS
#define VICTIMS 255 /* The nodes that faults may strike, one bit each. */
#endif
#ifndef CALM_UNTIL
#define CALM_UNTIL 0 /* No fault or election comes before so many entries are committed. */
#endif
#ifndef CUT_OFF
#define CUT_OFF 0    /* The nodes that never stand, and after a calm hear nobody from the first old disk on. */
#endif
#ifndef STARTS
#define STARTS (RESTARTS + REWINDS + WIPES + 2 * TWINS) /* The highest incarnation. */
#endif

#define NODES (N + MOVES + SPARES)
#define SPARE (SPARES << (N + MOVES))
#define RELIEVED (SPARES << (N - 1))
#define PROCESSES (NODES + TWINS)
#define NOBODY 7
#define FOUNDERS ((1 << N) - 1)
#define WANTED (((1 << (N - MOVES)) - 1) | (((1 << MOVES) - 1) << N))
#define LISTED (WANTED | SPARE)

#define node(r) ((r) == NODES -> 1 : (r))
#define flag(r) (1 << node(r))
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))
#define most(some, all) (2 * count((some) & (all)) > count(all))
/* Two quorums of an even group share two replicas, also while it has a voter more. */
#define IS_EVEN (N % 2 == 0)
#ifdef A_MOVE_TAKES_A_MAJORITY
#define is_quorum(some, all) most(some, all)
#else
#define is_quorum(some, all) (2 * count((some) & (all)) > count(all) + IS_EVEN)
#endif
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

mtype = { follower, candidate, leader, recovering, absent };

typedef Replica {
    /* On disk. Each entry has its term, and the voters from there on. Entry 0 is the founding. */
    byte term = 1, vote = NOBODY, length, commit;
    byte terms[ENTRIES + 1], voters[ENTRIES + 1];
    byte vector[NODES];  /* The newest incarnation of each node that it has heard of. */
    bool blank;

    mtype role = follower;
    byte counted;        /* Who voted for this candidate, or has this leader's last entry. */
    byte news;           /* The nodes whose incarnation this leader learned after its last entry. */
    byte reports[NODES]; /* One more than the rank of each peer's log. */
    byte answered;       /* Blank nodes too. */
#if SPARES || MOVES
    byte rejoined;       /* Those whose reports say that they have. */
#endif
    byte newest, newest_at; /* The newest voters reported. */
#ifdef NO_CRASH_VECTORS
    byte nominees;       /* Learners whose promotion is in a reported log, which it then asks too. */
#endif
    byte bar             /* It supports no log of lower rank. */
}
Replica on[PROCESSES];

byte restarts, rewinds, wipes, restores;
byte restored;           /* Nodes whose memory was put back. */
byte used[NODES];        /* Incarnations are random in part, so no two are equal. */
byte bad;                /* Nodes that count against the limit on disks. */
byte replaced;           /* Nodes that the group has removed. */

byte elected = 2;        /* The terms that have had a leader. */
byte safe_terms[ENTRIES + 1], safe_length, safe_term, safe_voters = FOUNDERS; /* What is committed. */

hidden byte i, j, k, ok;

#define rank(r) (on[r].terms[on[r].length] * 8 + on[r].length)
#define applied(r) on[r].voters[on[r].commit]
#define logged(r) on[r].voters[on[r].length]
#define own(r) on[r].vector[node(r)]
#define must_ask(r, p) false
#define outranks(p, r) (rank(p) > rank(r) || rank(p) == rank(r) && p < r)
#define takes_part(r) (on[r].role != recovering && on[r].role != absent)
#define is_behind(r) (on[r].role == recovering || on[r].bar > 0)
#define is_established(r) (on[r].role == leader && on[r].commit == on[r].length && \
    (on[r].term == 1 || on[r].terms[on[r].length] == on[r].term))
#define holds(r, n) (on[r].length >= (n) && on[r].terms[n] == safe_terms[n])
#define is_cut_off(nodes) ((CUT_OFF & (nodes)) && (!CALM_UNTIL || rewinds))
#define linked(r, p) (!is_cut_off(flag(r) | flag(p)))
#define is_exposed(r) ((VICTIMS & flag(r)) && safe_length >= CALM_UNTIL)
#define may_fail(r) (is_exposed(r) && ((flag(r) & replaced) || 2 * count((bad | restored | flag(r)) & ~replaced) < (IS_EVEN -> 4 : N)))

inline step_down(who) {
    if
    :: on[who].role == candidate || on[who].role == leader -> on[who].role = follower
    :: else
    fi;
    on[who].counted = 0; on[who].news = 0
}

inline hear(who, heard) {
    if
    :: heard > on[who].term -> on[who].term = heard; on[who].vote = NOBODY; step_down(who)
    :: else
    fi
}

inline forget_reports(who) {
    for (i : 0 .. NODES - 1) { on[who].reports[i] = 0 }
#if SPARES || MOVES
    on[who].rejoined = 0;
#endif
    on[who].answered = 0; on[who].newest = 0; on[who].newest_at = 0
}

inline cut_log(who, keep) {
    for (i : keep + 1 .. ENTRIES) { on[who].terms[i] = 0; on[who].voters[i] = 0 }
    on[who].length = keep; on[who].commit = min(on[who].commit, keep)
}

/* Takes the lowest free incarnation above `floor`. Without one it stays down. */
inline start(who, floor) {
    step_down(who); forget_reports(who); on[who].bar = 0;
    k = floor + 1;
    do
    :: k <= STARTS && (used[node(who)] & 1 << k) -> k++
    :: else -> break
    od;
    if
    :: k > STARTS -> on[who].role = absent
    :: else ->
#ifndef NO_CRASH_VECTORS
        used[node(who)] = used[node(who)] | 1 << k; own(who) = k;
#endif
#ifdef NO_HOLD
        on[who].role = follower
#else
        on[who].role = recovering
#endif
    fi
}

/* The random part may just as well put a start from an old disk below the one before it. */
inline rewind(who, keep, floor) {
    cut_log(who, keep);
    on[who].term = max(1, on[who].terms[keep]); on[who].vote = NOBODY;
    for (i : 0 .. NODES - 1) { on[who].vector[i] = 0 }
    bad = bad | flag(who) & ~replaced;
    start(who, floor)
}

/* Takes in a peer's crash vector. What an older incarnation promised no longer counts. */
inline merge(who, from) {
    for (j : 0 .. NODES - 1) {
        if
        :: on[from].vector[j] > on[who].vector[j] && j != node(who) ->
            on[who].vector[j] = on[from].vector[j];
#if SPARES || MOVES
            on[who].rejoined = on[who].rejoined & ~(1 << j);
#endif
            if
            :: on[who].role == leader ->
                on[who].counted = on[who].counted & ~(1 << j); on[who].news = on[who].news | 1 << j
            :: on[who].role == candidate && (on[who].counted & 1 << j) -> step_down(who)
            :: else
            fi
        :: else
        fi
    }
}

/* Begins every exchange. It goes on only if neither end has been superseded, and `ok` says so. */
inline meet(r, p) {
    ok = false;
    if
    :: on[p].vector[node(r)] > own(r) -> bad = bad | flag(r) & ~replaced; j = on[p].vector[node(r)]; start(r, j)
    :: else ->
        if
        :: on[r].vector[node(p)] > own(p) -> bad = bad | flag(p) & ~replaced; j = on[r].vector[node(p)]; start(p, j)
        :: else -> merge(p, r); merge(r, p); ok = true
        fi
    fi
}

inline check_caught_up(who) {
    if
    :: on[who].role != recovering && rank(who) >= on[who].bar && !on[who].blank ->
        on[who].bar = 0; forget_reports(who);
        bad = (node(who) == 1 && TWINS -> bad : bad & ~flag(who))
    :: else
    fi
}

/* Ends the hold: no part in a term below `highest`, no vote in it, no support below `best`. */
inline rejoin(who, highest, best) {
    if
    :: on[who].role == recovering ->
        on[who].role = follower; on[who].bar = 255; hear(who, highest);
#ifndef VOTE_IN_SAME_TERM
        on[who].vote = (on[who].vote == NOBODY -> node(who) : on[who].vote)
#endif
    :: else
    fi;
#ifdef NO_BAR
    on[who].bar = 0;
#else
    on[who].bar = min(on[who].bar, best);
#endif
    check_caught_up(who)
}

/* The voters from this entry on are in `k`. */
inline propose(r) {
    on[r].length++; on[r].terms[on[r].length] = on[r].term; on[r].voters[on[r].length] = k;
    on[r].counted = flag(r); on[r].news = 0;
    try_commit(r)
}

inline try_commit(r) {
    if
    :: is_quorum(on[r].counted, applied(r)) && on[r].commit < on[r].length ->
        assert(2 * count(on[r].counted) > N);  /* On a majority of the configured number. */
        assert(holds(r, min(on[r].length, safe_length)));     /* Commits never fork. */
        on[r].commit = on[r].length; on[r].counted = 0;
        if
        :: on[r].length > safe_length ->
            for (i : 0 .. ENTRIES) { safe_terms[i] = on[r].terms[i] }
            safe_length = on[r].length; safe_term = on[r].term; safe_voters = applied(r);
            /* A voter may have missed the removal. The removed one's disk no longer counts all the same. */
            replaced = (REWINDS > 1 && count(safe_voters) == N && safe_length >= CALM_UNTIL ->
                (1 << NODES) - 1 & ~(safe_voters | WANTED) : replaced)
        :: else
        fi;
        if
        :: !(applied(r) & flag(r)) -> step_down(r)
        :: else
        fi
    :: else
    fi
}

inline try_win(r) {
    if
    :: is_quorum(on[r].counted, applied(r)) ->
        assert(!(elected & 1 << on[r].term));                 /* One leader a term. */
        assert(on[r].term < safe_term || holds(r, safe_length)); /* Nothing committed is lost. */
        elected = elected | 1 << on[r].term;
        on[r].role = leader; on[r].counted = 0; on[r].news = (1 << NODES) - 1
    :: else
    fi
}

/* Whether r has every report that it needs, in `ok`, and the best voter's log, in `k`. */
inline weigh_reports(r, named) {
#if N % 2 == 0
    /* Reports from a quorum are enough, itself included. One blank voter's answer counts as a report. */
    k = 0; j = flag(r) | (on[r].blank -> 0 : on[r].answered & on[r].newest);
    for (i : 0 .. NODES - 1) {
        if
        :: (on[r].newest & 1 << i) && on[r].reports[i] -> j = j | 1 << i; k = max(k + 1, on[r].reports[i]) - 1
        :: else
        fi
    }
#ifdef HALF_MAY_REPORT
    ok = on[r].newest && 2 * count(j & on[r].newest) >= count(on[r].newest);
#else
    ok = on[r].newest && is_quorum(j, on[r].newest);
#endif
#ifdef REACH
    assert(!ok || !(on[r].newest & ~j));
#endif
#else
    ok = on[r].newest != 0; k = 0;
    for (i : 0 .. NODES - 1) {
        if
#ifdef NO_CRASH_VECTORS
        :: ((on[r].newest | on[r].nominees) & 1 << i) && i != node(r) ->
#else
        :: (on[r].newest & ~named & 1 << i) && i != node(r) ->
#endif
#ifndef ONE_ANSWER_IS_ENOUGH
            ok = ok && on[r].reports[i] > 0;
#endif
            k = max(k + 1, on[r].reports[i]) - 1
        :: else
        fi
    }
#ifndef ASKS_ONLY_VOTERS
    /* The group may be on any node that the file lists, unless most voters have forgotten nothing. */
    ok = ok && (named || (LISTED & ~on[r].answered & ~flag(r)) == 0 ||
#if defined(SEARCH_GIVES_UP)
        2 * count(WANTED & on[r].newest) > max(N, count(on[r].newest)))
#elif SPARES || MOVES
        most(on[r].rejoined, on[r].newest))
#else
        false)
#endif
#endif
#endif
}

/* What process r does to, or asks of, its peer p. */
proctype pair(byte r, p) {
end:
    do
    /* A vote. */
    :: d_step { on[r].role == candidate && linked(r, p) && takes_part(p) && on[p].term <= on[r].term &&
                (applied(r) & ~on[r].counted & flag(p)) ->
            meet(r, p);
            if
            :: ok ->
                hear(p, on[r].term);
                if
                :: on[p].vote == NOBODY && rank(r) >= max(rank(p), on[p].bar) ->
                    on[p].vote = node(r);
                    if
                    :: on[r].role == candidate -> on[r].counted = on[r].counted | flag(p); try_win(r)
                    :: else
                    fi
                :: else
                fi
            :: else
            fi }
    /* An append. A learner is of no interest until its promotion is proposed. */
    :: d_step { on[r].role == leader && linked(r, p) && takes_part(p) && on[p].term <= on[r].term &&
                (on[r].term == 1 || on[r].terms[on[r].length] == on[r].term) &&
                ((applied(r) | logged(r)) & flag(p)) ->
            meet(r, p);
            if
            :: ok ->
                hear(p, on[r].term); step_down(p);
                if
                :: rank(p) <= rank(r) ->
                    for (i : 0 .. ENTRIES) { on[p].terms[i] = on[r].terms[i]; on[p].voters[i] = on[r].voters[i] }
                    on[p].length = on[r].length; on[p].commit = max(on[p].commit, on[r].commit);
                    on[p].blank = false
                :: else
                fi;
                check_caught_up(p);
                if
                :: on[r].commit < on[r].length -> on[r].counted = on[r].counted | flag(p); try_commit(r)
                :: else
                fi
            :: else
            fi }
    /* A poll. Even a recovering peer answers. Until r has caught up, newer reports may lower its bar. */
    :: d_step { on[r].role != absent && linked(r, p) && on[p].role != absent &&
                (must_ask(r, p) || is_behind(r) && ((applied(r) | on[r].newest | LISTED) & flag(p))) ->
            meet(r, p);
            if
            :: ok && is_behind(r) ->
                if
                :: !on[r].newest && !on[r].blank -> on[r].newest = applied(r); on[r].newest_at = on[r].commit
                :: else
                fi;
                on[r].answered = on[r].answered | flag(p) & LISTED;
#if SPARES || MOVES
                on[r].rejoined = on[r].rejoined & ~flag(p) | (is_behind(p) -> 0 : flag(p));
#endif
                if
                :: !on[p].blank ->
                    on[r].reports[node(p)] = rank(p) + 1;
                    if
                    :: !on[r].newest || on[p].commit > on[r].newest_at ->
                        on[r].newest = applied(p); on[r].newest_at = on[p].commit
                    :: else
                    fi;
#ifdef NO_CRASH_VECTORS
                    on[r].nominees = on[r].nominees | logged(p) & ~applied(p) | logged(r) & ~applied(r);
#endif
#ifndef KEEP_OLD_TERM
                    if
                    :: on[r].role == recovering -> hear(r, on[p].term)
                    :: else
                    fi
#endif
                :: else
                fi;
                weigh_reports(r, 0);
                if
                :: ok -> j = k; rejoin(r, 0, j)
                :: else
                fi
            :: else
            fi }
    /* A leader vouches for p, having committed an entry that it proposed after it heard of p's start. */
#ifndef NO_CRASH_VECTORS
    :: d_step { is_established(r) && on[r].length > 0 && linked(r, p) && on[p].role == recovering &&
#ifndef VOUCHES_AT_ONCE
                !(on[r].news & flag(p)) &&
#endif
                on[r].vector[node(p)] == own(p) ->
            merge(p, r); j = rank(r); k = on[r].term; rejoin(p, k, j) }
#endif
    /* A move: first one voter more, and then one less. So it is for a stand-in, and for the way home. */
#define may_join(r) (WANTED | (count(applied(r)) == N && most(applied(r) & ~RELIEVED, WANTED) -> SPARE : 0))
    :: d_step { is_established(r) && on[r].length < ENTRIES &&
                count(applied(r)) <= N && (may_join(r) & ~applied(r) & flag(p)) ->
            k = applied(r) | flag(p); propose(r) }
    :: d_step { is_established(r) && on[r].length < ENTRIES && (applied(r) & flag(p)) &&
#if defined(REMOVES_THE_RECOVERING)
                on[p].role == recovering && count(applied(r)) > REMOVES_THE_RECOVERING ->
#else
                count(applied(r)) > N && ((~WANTED | RELIEVED) & flag(p)) ->
#endif
            k = applied(r) & ~flag(p); propose(r) }
    od
}

proctype process(byte r) {
end:
    do
    :: d_step { (on[r].role == follower || on[r].role == candidate) && on[r].term < TERMS &&
                !is_behind(r) && !on[r].blank && safe_length >= CALM_UNTIL && !(CUT_OFF & flag(r)) &&
#ifdef LEARNER_STANDS
                ((applied(r) | logged(r)) & flag(r)) ->
#else
                (applied(r) & flag(r)) ->
#endif
            on[r].term++; on[r].vote = node(r); on[r].role = candidate; on[r].counted = flag(r); try_win(r) }
    :: d_step { on[r].role == leader && on[r].length < ENTRIES && safe_length >= CALM_UNTIL ->
            k = logged(r); propose(r) }

    :: d_step { restarts < RESTARTS && on[r].role != absent && is_exposed(r) -> restarts++; j = own(r); start(r, j) }
#define REWIND(keep, floor) \
    d_step { rewinds < REWINDS && on[r].role != absent && may_fail(r) && keep <= on[r].length && floor < STARTS -> \
            rewinds++; rewind(r, keep, floor) }
    :: REWIND(0, 0)
    :: REWIND(1, 0)
    :: REWIND(2, 0)
#if REWINDS > 1
    :: REWIND(0, 1)
#endif
    :: d_step { wipes < WIPES && on[r].role != absent && may_fail(r) -> wipes++; rewind(r, 0, 0); on[r].blank = true }
#define RESTORE(keep) \
    d_step { restores < RESTORES && on[r].role == follower && may_fail(r) && keep <= on[r].length -> \
            restores++; restored = restored | flag(r); cut_log(r, keep); \
            on[r].term = max(1, on[r].terms[keep]); on[r].vote = (on[r].term == 1 -> 0 : NOBODY); \
            for (i : 0 .. NODES - 1) { on[r].vector[i] = (i == r -> on[r].vector[i] : 0) }; skip }
#if RESTORES
    :: RESTORE(0)
    :: RESTORE(1)
#endif
#if TWINS
    :: d_step { r == NODES && (RELEASES || !used[1]) && on[r].role == absent && may_fail(r) -> rewind(r, 0, 0) }
#endif

#if RELEASES
    /* A start that no peer hears of may be above a later one from a copy of the disk. */
    :: d_step { restarts < RESTARTS && on[r].role != absent && is_exposed(r) -> restarts++; j = own(r) + 1; start(r, j) }
    :: d_step { on[r].role == recovering && !((bad | replaced) & flag(r)) ->
            weigh_reports(r, 0); j = flag(r);
            for (i : 0 .. NODES - 1) { j = (on[r].reports[i] -> j | 1 << i : j) }
            if
#ifdef RELEASED_ALONE
            :: !on[r].blank ->
#else
            :: most(j, (on[r].newest -> on[r].newest : applied(r))) ->
#endif
                j = k; rejoin(r, 0, j)
            :: else
            fi }
#endif

    od
}

init {
    byte r, p;
    atomic {
        for (r : 0 .. PROCESSES - 1) { on[r].voters[0] = FOUNDERS }
        on[0].role = leader;
        for (r : 0 .. N - 1) { on[r].vote = 0 }
#if TWINS
        on[NODES].role = absent;
#endif
        for (r : 0 .. PROCESSES - 1) {
            run process(r);
            for (p : 0 .. PROCESSES - 1) {
                if
                :: node(r) != node(p) -> run pair(r, p)
                :: else
                fi
            }
        }
    }
}
