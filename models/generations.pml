/*
 * A design that nodes do not run yet: a write-off as one resumable command, outside Raft. It takes a number
 * from the cluster file, freezes every replica that is not named as lost, reads their logs, fences the lost in the
 * file, and installs the best log under a new generation.
 *
 * Two commands may run side by side, each on nodes of its own choosing, and stop at any step. So the second
 * may be a rival or a resumption. Any replica may restart at any time, and the lost return with their disks.
 * The operator's one duty is that a node is down when it is named.
 *
 * Raft is one step here: a majority of one generation's voters take their longest log, and commit one more entry.
 * Left out: elections, old disks (rejoin.pml), and the agreement on the cluster file (epoch.pml).
 * A_SURVIVOR_IS_REWOUND shows that these rules alone do not withstand one old disk.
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

/* On disk. A log is the set of its entries. A command's number is its generation. */
byte generation[N], voters[N] = ALL, log[N], frozen_by[N];
byte promised[N];  /* The highest command that has frozen it. */
byte down, unbacked;
/* For each command: the nodes that it names, and the replicas that have backed one of those since. */
byte named[COMMANDS + 1], has_met[COMMANDS + 1];

byte fenced, commands;  /* The cluster file. */
byte confirmed, entries, serving, crashes;

hidden byte i, best, peers;

#define rank(n) (generation[n] * 8 + count(log[n]))
#ifdef GENERATIONS_MIX
#define may_talk(n, p) true
#else
#define may_talk(n, p) (generation[n] == generation[p])
#endif
#define takes_part(n) (!has(down | unbacked, n) && !frozen_by[n])

proctype quorum(byte nodes) {
end:
    do
    :: d_step { entries < ENTRIES ->
            best = N; peers = 0;
            for (i : 0 .. N - 1) { best = (has(nodes, i) && (best == N || rank(i) > rank(best % N)) -> i : best) }
            for (i : 0 .. N - 1) {
                peers = peers | (takes_part(i) && may_talk(i, best)) << i
            }
            if
            :: !(nodes & ~peers) && most(nodes, voters[best]) ->
                assert(generation[best] >= serving);      /* No older generation serves again. */
                assert(!(confirmed & ~log[best]));        /* Only what no survivor had was given up. */
#ifdef REACH
                assert(generation[best] < COMMANDS || !confirmed);
#endif
                serving = generation[best]; confirmed = log[best] | 1 << entries; entries++;
                for (i : 0 .. N - 1) { log[i] = (has(nodes, i) -> confirmed : log[i]) }
            :: else
            fi }
    od
}

proctype replica(byte n) {
end:
    do
    :: d_step { crashes < CRASHES && !has(down, n) ->
            crashes++; down = down | 1 << n; unbacked = unbacked | 1 << n;
#ifdef A_MEETING_IS_NOT_SAVED
            for (i : 1 .. COMMANDS) { has_met[i] = has_met[i] & ~(1 << n) }
#endif
#ifdef A_SURVIVOR_IS_REWOUND
            if
            :: crashes == CRASHES && generation[n] ->
                generation[n] = 0; voters[n] = ALL; log[n] = 0; frozen_by[n] = 0; promised[n] = 0
            :: else
            fi;
#endif
#ifdef FREEZE_IS_NOT_SAVED
            frozen_by[n] = 0
#endif
        }
    :: d_step { has(down, n) -> down = down & ~(1 << n) }
    /* A restart needs a majority with voters that have rejoined, or else every voter. A frozen one backs nobody. */
    :: d_step { has(unbacked & ~down, n) ->
            peers = 0; best = 0;
            for (i : 0 .. N - 1) {
                peers = peers | (!has(down, i) && !frozen_by[i] && may_talk(i, n)) << i
            }
            if
#ifdef ANY_MAJORITY_BACKS
            :: most(peers, voters[n]) ->
#else
            :: !(voters[n] & ~peers) || most(peers & ~unbacked | 1 << n, voters[n]) ->
#endif
                unbacked = unbacked & ~(1 << n);
                for (i : 1 .. COMMANDS) { has_met[i] = has_met[i] | (has(named[i], n) -> peers : 0) }
            :: else
            fi }
    od
}

proctype command() {
    byte number, survivors, done, n, best_rank, best_log;
    atomic {
        select(survivors : 1 .. ALL);
        !(ALL & ~survivors & ~(down | fenced)) && !(survivors & fenced);
        commands++; number = commands; named[number] = ALL & ~survivors
    };
    do
    :: atomic { done != survivors ->
            select(n : 0 .. N - 1);
            d_step {
                if
#ifdef THE_LOST_MAY_BE_MET
                :: has(survivors & ~done & ~down, n) && promised[n] < number ->
#else
                :: has(survivors & ~done & ~down & ~has_met[number], n) && promised[n] < number ->
#endif
                    promised[n] = number; done = done | 1 << n;
#ifndef NO_FREEZE
                    frozen_by[n] = number;
#endif
                    if
                    :: rank(n) >= best_rank -> best_rank = rank(n); best_log = log[n]
                    :: else
                    fi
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
#ifndef ANY_COMMAND_FENCES
        number == commands;
#endif
#ifndef NO_FENCE
        fenced = fenced | named[number];
#endif
        named[number] = 0; has_met[number] = 0;
        /* What only the lost had is given up. */
        peers = 0;
        for (i : 0 .. N - 1) { peers = peers | (has(survivors, i) -> log[i] : 0) }
        confirmed = confirmed & peers; done = 0
    };
    do
    :: atomic { done != survivors ->
            select(n : 0 .. N - 1);
            d_step {
                if
#ifdef ANY_COMMAND_INSTALLS
                :: has(survivors & ~done & ~down, n) ->
#else
                :: has(survivors & ~done & ~down, n) && promised[n] == number ->
#endif
                    generation[n] = number; voters[n] = survivors; log[n] = best_log;
#ifdef AN_INSTALL_ENDS_A_RESTART
                    unbacked = unbacked & ~(1 << n);
#endif
                    frozen_by[n] = 0; done = done | 1 << n
                :: else
                fi;
                n = 0
            } }
    :: done == survivors -> break
    od
}

init {
    byte n;
    atomic {
        for (n : 1 .. ALL) { run quorum(n) }
        for (n : 0 .. N - 1) { run replica(n) }
        for (n : 1 .. COMMANDS) { run command() }
    }
}
