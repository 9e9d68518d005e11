/*
 * A write-off: one resumable command, outside Raft. It reads the survivors, freezes each under a new generation,
 * records that generation in the cluster file, waits out the old leases, and installs the best log on the replica
 * that has it. Raft then gives that log to the others.
 *
 * Two commands may run side by side, each on nodes of its own choosing, and stop at any step. So the second
 * may be a rival or a resumption. Any replica may restart at any time, and the lost return with their disks.
 * No majority of the nodes is needed: a command's number is above the file's and above each survivor's.
 * The operator's duties are that a node is down when it is named, and that the file is the newest.
 * With UNSEEN the command cannot see a named node come back, but a start that has no backers hears every node.
 *
 * Raft is one step here: a majority of the best log's voters take that log, and commit one more entry.
 * Left out: elections, changes of members (dropping.pml) and old disks but for REWINDS (rejoin.pml).
 */

#ifndef N
#define N 3
#endif
#define COMMANDS 2
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef CRASHES
#define CRASHES 3
#endif

#define ALL ((1 << N) - 1)
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define most(some, all) (2 * count((some) & (all)) > count(all))
#define has(set, n) ((set) >> (n) & 1)

/* On disk: the generations of a replica's term and of its log's end. A log is the set of its entries. */
byte promised[N], installed[N], voters[N] = ALL, log[N];
/* In memory: the command that froze it. */
byte frozen_by[N];
byte down, unbacked, rewound;
/* For each command: the replicas whose views have ended since it read them. */
byte moved_on[COMMANDS + 1];

/* The newest generation in the operator's cluster file, which the masters hear of too. */
byte fence;
byte confirmed, entries, serving, leased, crashes, begun;

hidden byte i, best, peers;

#define is_frozen(n) (promised[n] > installed[n])
/* A sole voter is a majority by itself, which shows nothing. */
#define is_backed(n) (!has(rewound, n) && voters[n] != 1 << n && most(peers & ~unbacked | 1 << n, voters[n]))
#ifdef UNSEEN
#define asked(n) ALL
#else
#define asked(n) voters[n]
#endif
#ifdef RANKS_BY_LENGTH
#define rank(n) (count(log[n]) * 8 + installed[n])
#else
#define rank(n) (installed[n] * 8 + count(log[n]))
#endif

proctype quorum(byte nodes) {
end:
    do
    :: d_step { entries < ENTRIES ->
            best = N; peers = 0;
            for (i : 0 .. N - 1) { best = (has(nodes, i) && (best == N || rank(i) > rank(best % N)) -> i : best) }
            for (i : 0 .. N - 1) {
                /* One that has been frozen since its start has promised nothing in the new generation. */
                peers = peers | (!has(down, i) && promised[i] <= installed[best]
                    && (!has(unbacked, i) || frozen_by[i] && promised[i] == installed[best])) << i
            }
            if
            :: !(nodes & ~peers) && most(nodes, voters[best]) ->
                assert(installed[best] >= serving);                /* No older generation serves again. */
                assert(!(confirmed & ~log[best]));                 /* Only what no survivor had was given up. */
                assert(!(leased & (1 << installed[best]) - 1));    /* Nothing is stamped within an older lease. */
#ifdef REACH
                assert(installed[best] < COMMANDS || !confirmed);
#endif
                serving = installed[best]; leased = 1 << serving;
                confirmed = log[best] | 1 << entries; entries++;
                unbacked = unbacked & ~nodes;
                for (i : 0 .. N - 1) {
                    if
                    :: has(nodes, i) ->
                        log[i] = confirmed; voters[i] = voters[best]; frozen_by[i] = 0;
                        promised[i] = serving; installed[i] = serving
                    :: else
                    fi
                }
            :: else
            fi }
    od
}

proctype replica(byte n) {
end:
    do
    :: d_step { crashes < CRASHES && !has(down, n) ->
            crashes++; down = down | 1 << n; unbacked = unbacked | 1 << n;
#ifndef A_RESTART_KEEPS_THE_VIEW
            for (i : 1 .. COMMANDS) { moved_on[i] = moved_on[i] | 1 << n }
#else
            for (i : 1 .. COMMANDS) { moved_on[i] = moved_on[i] & ~(1 << n) }
#endif
#ifndef INSTALLS_AFTER_A_RESTART
            frozen_by[n] = 0;
#endif
        }
#ifdef REWINDS
    /* Its disk is put back to before any write-off. */
    :: d_step { has(down, n) && !rewound && installed[n] ->
            rewound = 1 << n; promised[n] = 0; installed[n] = 0; voters[n] = ALL; log[n] = 0 }
#endif
    :: d_step { has(down, n) -> down = down & ~(1 << n) }
    /* The cluster file reaches it. */
    :: d_step { !has(down, n) && promised[n] < fence -> promised[n] = fence; frozen_by[n] = 0 }
    /*
     * A restart needs a majority with voters that have rejoined, or else every voter and the newest file.
     * It follows an answer from a later generation instead of counting it, and a frozen replica gives none.
     */
    :: d_step { has(unbacked & ~down, n) ->
            peers = 0;
            for (i : 0 .. N - 1) {
#ifdef THE_FROZEN_ANSWER
                peers = peers | (!has(down, i) && installed[i] <= promised[n]) << i
#else
                peers = peers | (!has(down, i) && promised[i] <= promised[n]) << i
#endif
            }
            if
#ifdef ANY_MAJORITY_BACKS
            :: most(peers, voters[n]) ->
#elif defined(A_CENSUS_IS_ENOUGH)
            /* The cluster has more nodes, and those that answer may all have been lost with us. */
            :: !has(rewound, n) ->
#elif defined(NO_START_ASKS_FOR_THE_FILE)
            :: !(asked(n) & ~peers) || is_backed(n) ->
#else
            :: !(asked(n) & ~peers) && promised[n] >= fence || is_backed(n) ->
#endif
                unbacked = unbacked & ~(1 << n);
#ifndef BACKING_KEEPS_THE_VIEW
                for (i : 1 .. COMMANDS) { moved_on[i] = moved_on[i] | peers & ~(1 << n) }
#endif
            :: else
            fi }
    od
}

proctype command(byte me) {
    byte number, survivors, done, n;
    atomic {
        begun == me - 1;
        select(survivors : 1 .. ALL);
        !(ALL & ~survivors & ~down) && !(survivors & down);
#ifndef OUTDATED_FILE
        number = fence;
#endif
#ifndef NUMBERS_BY_THE_FILE
        for (n : 0 .. N - 1) { number = (has(survivors, n) && promised[n] > number -> promised[n] : number) }
#endif
        begun++; number++; moved_on[me] = 0; n = 0;
#ifdef WAITS_BEFORE_THE_FREEZE
        leased = 0
#endif
    };
    do
    :: atomic { done != survivors ->
            select(n : 0 .. N - 1);
            d_step {
                if
#ifdef NUMBERS_BY_THE_FILE
                :: has(survivors & ~done & ~down & ~moved_on[me], n) && promised[n] <= number ->
#else
                :: has(survivors & ~done & ~down & ~moved_on[me], n) && promised[n] < number ->
#endif
                    promised[n] = number; frozen_by[n] = me; done = done | 1 << n
                :: else
                fi;
                n = 0
            } }
#ifdef ONE_LOG_IS_ENOUGH
    :: done -> break
#else
    :: done == survivors -> break
#endif
    od;
    atomic {
        moved_on[me] = ALL;
#ifndef NO_FENCE
        fence = (number > fence -> number : fence)
#endif
    };
#ifndef WAITS_BEFORE_THE_FREEZE
    leased = 0;
#endif
    /* It reads the frozen logs. A named node that starts from now on will hear of the fence. */
    atomic {
#if !defined(UNSEEN) && !defined(NO_SECOND_LOOK)
        !(ALL & ~survivors & ~down);
#endif
        best = N; peers = 0;
        for (n : 0 .. N - 1) {
            best = (has(done, n) && (best == N || rank(n) > rank(best % N)) -> n : best);
            peers = peers | (frozen_by[n] == me) << n
        };
        n = (done & ~peers -> N : best)
    };
    d_step {
        n < N && !has(down, n) && frozen_by[n % N] == me ->
        /* What only the lost had is given up. */
        peers = 0;
        for (i : 0 .. N - 1) { peers = peers | (has(survivors, i) -> log[i] : 0) }
        confirmed = confirmed & peers;
        /* Survivors that are a majority keep the voters, so a node that returns needs no new copy. */
        voters[n] = (has(voters[n], n) && most(survivors, voters[n]) -> voters[n] : voters[n] & survivors | 1 << n);
        installed[n] = number; frozen_by[n] = 0; unbacked = unbacked & ~(1 << n);
        number = 0; survivors = 0; done = 0; n = 0
    }
}

#ifdef FINISHES
/* Not in the product: once every node is back and frozen by the fence, the best log is installed with no command. */
active proctype finish() {
end:
    do
    :: d_step { !down && fence ->
            best = 0; peers = 0;
            for (i : 0 .. N - 1) {
                best = (rank(i) > rank(best) -> i : best);
                peers = peers | (is_frozen(i) && promised[i] == fence) << i
            }
#ifndef ON_ANY_DISK
            peers = peers & ~rewound;
#endif
            if
            :: peers == ALL ->
#ifndef BESIDE_THE_COMMAND
                for (i : 0 .. N - 1) { frozen_by[i] = 0 }
#endif
                leased = 0; installed[best] = fence; unbacked = unbacked & ~(1 << best)
            :: else
            fi }
    od
}
#endif

init {
    byte n;
    atomic {
        for (n : 1 .. ALL) { run quorum(n) }
        for (n : 0 .. N - 1) { run replica(n) }
        for (n : 1 .. COMMANDS) { moved_on[n] = ALL; run command(n) }
    }
}
